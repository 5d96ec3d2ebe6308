//! The sales of past days, and the customers that sales are made to.

use std::collections::BTreeMap;

use rand::Rng;
use rand::distr::{Alphanumeric, SampleString};
use rand::seq::IndexedRandom;

use super::{DeviceIndex, ItemIndex, Job, Owner, World};
use crate::random::{Stream, seeded};

const FIRST_NAMES: [&str; 10] =
    ["Amara", "Bence", "Chloe", "Dmitri", "Eilidh", "Farid", "Greta", "Hiroshi", "Imogen", "Joaquim"];
const LAST_NAMES: [&str; 10] = [
    "Okafor",
    "Lindqvist",
    "Moreau",
    "Patel",
    "Kowalski",
    "Brennan",
    "Nakamura",
    "Haddad",
    "Silva",
    "Whitaker",
];
/// Three of these make one of 8,000 names for a family or a street, so that a season's orders repeat no more than real ones.
const SYLLABLES: [&str; 20] = [
    "ash", "ber", "bury", "cald", "den", "field", "ford", "gar", "ham", "hol", "ing", "kin", "ley", "mar",
    "nor", "ock", "ros", "stan", "ton", "wick",
];
const TOWNS: [&str; 6] = ["Leeds", "Bristol", "Glasgow", "Cardiff", "Norwich", "Newcastle upon Tyne"];
const STREETS: [&str; 5] = ["Road", "Lane", "Terrace", "Street", "Close"];

/// The items of all past sales, one unit each, with how many are sold of each.
///
/// Every so many units of the whole catalog, one is sold. That is in proportion to stock, never beyond it,
/// and comes to exactly `preload_sales` unless there are fewer units than that.
pub fn past_sales_by_item(world: &World) -> impl Iterator<Item = (ItemIndex, u64)> {
    let catalog = &world.catalog;
    let items = || catalog.indices().take(world.workload.catalog.items);
    let stock: u128 = items().map(|item| u128::from(catalog[item].stock)).sum();
    let sales = u128::from(world.workload.catalog.preload_sales).min(stock);
    let mut carried = seeded(world.workload.seed, Stream::Preload, 0).random_range(0..stock.max(1));
    items().filter_map(move |item| {
        carried += u128::from(catalog[item].stock) * sales;
        let count = carried.checked_div(stock).unwrap_or(0);
        carried -= count * stock;
        (count > 0).then_some((item, count as u64))
    })
}

/// One loader's share of those.
pub fn past_sales(world: &World, loader: DeviceIndex) -> Vec<(ItemIndex, u64)> {
    let site = world.fleet[loader].site;
    let everywhere = world.fleet.devices_where(|device| device.job == Job::Loader);
    let here = world.fleet.devices_where(|device| device.job == Job::Loader && device.site == site);
    let is_its_own = |&(item, _): &(ItemIndex, u64)| {
        let sellers = match world.catalog[item].owner {
            Owner::Tour => &everywhere,
            Owner::Site(owner) if owner == site => &here,
            Owner::Site(_) => return false,
        };
        sellers[item.0 as usize % sellers.len()] == loader
    };
    past_sales_by_item(world).filter(is_its_own).collect()
}

/// A customer's details. A till takes few. A past sale has them all, which brings its four parts to 1 kB.
pub fn customer(is_in_full: bool, random: &mut impl Rng) -> BTreeMap<&'static str, String> {
    let mut pick = |words: &[&'static str]| *words.choose(random).expect("there are words");
    let (first, last, street, town) = (pick(&FIRST_NAMES), pick(&LAST_NAMES), pick(&STREETS), pick(&TOWNS));
    let last = if is_in_full { made_up_name(random) } else { last.to_owned() };
    let email = format!("{first}.{last}{}@example.com", random.random_range(1..10_000)).to_lowercase();
    let mut fields = BTreeMap::from([("name", format!("{first} {last}")), ("email", email)]);
    if is_in_full {
        let house = random.random_range(1..300);
        let postcode = Alphanumeric.sample_string(random, 6).to_uppercase();
        let address = format!("{house} {} {street}, {town}, {postcode}, UK", made_up_name(random));
        fields.extend([
            ("phone", format!("+44 7700 9{:05}", random.random_range(0..100_000))),
            ("billing_address", address.clone()),
            ("delivery_address", address),
            ("card", format!("Visa Debit ending {:04}, contactless", random.random_range(0..10_000))),
            ("payment_reference", format!("pay_{}", Alphanumeric.sample_string(random, 28))),
            ("authorisation_code", Alphanumeric.sample_string(random, 6)),
            ("terminal", format!("T-{:08}", random.random_range(0..20_000))),
            ("loyalty_number", format!("BW{:010}", random.random_range(0..u32::MAX))),
            ("receipt", format!("https://receipts.example.com/r/{}", Alphanumeric.sample_string(random, 32))),
            ("language", "en-GB".into()),
            ("marketing", "email: yes; text message: no; partners: no".into()),
            ("terms", "Accepted the conditions of sale and entry, version 14. Not for resale.".into()),
        ]);
    }
    fields
}

fn made_up_name(random: &mut impl Rng) -> String {
    let mut name = [(); 3].map(|()| *SYLLABLES.choose(random).expect("there are syllables")).concat();
    name[..1].make_ascii_uppercase();
    name
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::example;

    #[test]
    fn past_sales_come_to_the_number_asked_for_in_proportion_to_stock() {
        let mut workload = example("smoke");
        workload.catalog.preload_sales = 40_000;
        let world = World::new(workload, 1).unwrap();
        let loaders = world.fleet.devices_where(|device| device.job == Job::Loader);
        let sales: Vec<_> = loaders.iter().flat_map(|&loader| past_sales(&world, loader)).collect();
        assert_eq!(sales.iter().map(|(_, count)| count).sum::<u64>(), 40_000);
        let share = 40_000.0 / world.catalog.items.iter().map(|item| item.stock).sum::<u64>() as f64;
        assert!(
            sales
                .iter()
                .all(|&(item, count)| (count as f64 - world.catalog[item].stock as f64 * share).abs() < 1.0)
        );
    }
}
