//! The figures that the console's pages show of corrections, tips, archives and second scans.

use serde_json::{Value, json};

use crate::{Browser, start_demo};

fn mug(price: u64) -> Value {
    json!([{ "item": "mug", "price": price, "unlimited": true, "tax_rate": 20 }])
}

impl Browser {
    /// Waits until a card's table matches a pattern, with a space between its cells and a semicolon between its rows.
    fn until_rows(&mut self, card: &str, rows: &str) {
        self.until(&format!(
            "[...document.querySelectorAll('.card')].filter(it => it.querySelector('h2')?.innerText.startsWith('{card}'))
               .some(it => /{rows}/.test([...it.querySelectorAll('tbody tr')].map(row => row.innerText.replace(/\\s+/g, ' ').trim()).join(';')))"
        ));
    }
}

#[test]
fn a_tender_counts_each_sale_once_as_it_was_corrected_and_names_fit_beside_tips_and_tax() {
    let (demo, mut browser) = (start_demo(), Browser::open());
    let (_till, mut till) = demo.device_as("supervisor", "riverside-bar", "bar");
    let twice = json!([{ "tender": "giftcard", "amount": 100_000 }, { "tender": "giftcard" }]);
    till(json!({ "op": "sell", "sale": "leeds/eve/bar/1", "lines": mug(12_000_000), "tender": "cheque" }));
    till(json!({ "op": "correct", "sale": "leeds/eve/bar/1", "tender": "voucher" }));
    till(
        json!({ "op": "sell", "sale": "leeds/eve/bar/2", "lines": mug(6_000_000), "tenders": twice, "tip": 120_000 }),
    );
    till(json!({ "op": "sync" }));
    browser.log_in(&demo);
    browser.resize((1280, 1000));
    browser.run("location.hash = 'trade?span=day'");
    browser.until_rows("Tills", "^riverside-bar leeds 2 ");
    browser.photograph("tenders");
    let broken_names =
        "[...document.querySelectorAll('td:first-child a')].filter(it => it.getClientRects().length > 1)";
    assert_eq!(browser.run(&format!("{broken_names}.map(it => it.innerText).join()")), "");
    browser.until_rows("Tenders", r"^(?!.*cheque)voucher 1 120,000.00 0.00;giftcard 1 60,000.00 1,200.00");
}

#[test]
fn a_quarantine_shows_a_tip_and_counts_a_correction_as_no_money() {
    let (demo, mut browser) = (start_demo(), Browser::open());
    let (_till, mut till) = demo.device_as("supervisor", "stray", "stray");
    till(json!({ "op": "sell", "sale": "leeds/eve/bar/1", "lines": mug(4500), "tender": "cash" }));
    till(json!({ "op": "sync" }));
    till(json!({ "op": "set_offline", "offline": true }));
    till(json!({ "op": "sell", "sale": "leeds/eve/bar/2", "lines": mug(800), "tender": "card", "tip": 150 }));
    till(json!({ "op": "correct", "sale": "leeds/eve/bar/1", "tender": "card" }));
    demo.output(&["cluster", "revoke", "stray"]);
    till(json!({ "op": "set_offline", "offline": false }));
    browser.log_in(&demo);
    browser.click("nav [href='#alarms']");
    browser.until_text(r"Quarantined upload\s+stray");
    browser.click(".alarms [href^='#device?']");
    browser.until_text(
        r"Sale\s+1 × mug[^]*8\.00\s+tip 1\.50\s+Correction\s+was 45\.00 cash\s+is now 45\.00 card",
    );
    browser.until_text(r"1 sale, 8\.00 taken and 0\.00 paid out, besides 1\.50 in tips");
    browser.check_on_a_phone("quarantined-correction");
}

#[test]
fn a_ticket_that_got_in_twice_is_graver_than_any_sites_refused_repeats() {
    let (demo, mut browser) = (start_demo(), Browser::open());
    let pass = json!([{ "item": "guest-pass", "price": 0, "unlimited": true, "admits": true }]);
    let scan = |sold: &Value| json!({ "op": "scan", "code": sold["codes"][0]["code"], "day": "monday" });
    let open_gate = |home: &str, name: &str| {
        let (process, mut gate) = demo.device_at(home, "member", name, name);
        gate(json!({ "op": "watch_gate", "day": "monday", "events": false }));
        (process, gate)
    };
    let (_first, mut first) = open_gate("leeds", "door");
    for number in 0..4 {
        let sale = format!("leeds/monday/door/{number}");
        let sold = first(json!({ "op": "sell", "sale": sale, "lines": pass, "codes": true }));
        assert_eq!(
            [first(scan(&sold))["verdict"].take(), first(scan(&sold))["verdict"].take()],
            ["admitted", "duplicate"]
        );
    }
    let [(_west, mut west), (_east, mut east)] = ["west", "east"].map(|name| open_gate("tour", name));
    east(json!({ "op": "set_offline", "offline": true }));
    let sold = west(json!({ "op": "sell", "sale": "tour/monday/door/1", "lines": pass, "codes": true }));
    assert_eq!([west(scan(&sold))["verdict"].take(), east(scan(&sold))["verdict"].take()], ["admitted"; 2]);
    east(json!({ "op": "set_offline", "offline": false }));

    browser.log_in(&demo);
    browser.until_text(r"the gravest of[^]*tour.monday.door[^]*One ticket got in more than once");
}

#[test]
fn sales_say_what_is_archived_in_another_currency_and_days_are_in_order() {
    let (demo, mut browser) = (start_demo(), Browser::open());
    let (_office, mut office) = demo.device_as("operator", "buyer", "buyer");
    office(json!({ "op": "set_currency", "scope": "tour", "currency": "EUR" }));
    office(json!({ "op": "sync", "every_host": true }));
    let sales = [("eve", 100), ("wed", 200), ("thu", 900), ("2027-06-26", 800), ("2027-06-25", 300)];
    for (day, price) in sales {
        let sale = format!("leeds/{day}/bar/1");
        office(json!({ "op": "sell", "sale": sale, "lines": mug(price), "currency": "EUR" }));
        // Two days must not begin in one millisecond.
        office(json!({ "op": "sync", "every_host": true }));
    }
    demo.output(&["archive", "eve.archive", "--site", "leeds", "--day", "eve", "--past", "eve"]);
    browser.log_in(&demo);
    browser.run("location.hash = 'trade?span=day&currency=none'");
    browser.until_text(
        r"Sales\s*last 24 hours\s+[\d,]+\s+without what is archived[^]*left out: 1 sale in other currencies",
    );
    browser.run("location.hash = 'trade?span=day&currency=EUR'");
    browser.until_rows("Trading days", "^eve [^;]*;wed [^;]*;thu [^;]*;2027-06-25 [^;]*;2027-06-26 ");
    browser.photograph("days");
}
