//! Refuses a workload whose world cannot exist, before any process is started.

use anyhow::{Context, Result, ensure};

use super::{Fault, Flash, Harm, Target, Workload};
use crate::report::Report;

/// An hour.
const SYNC_MS_MAX: f64 = 3_600_000.0;

impl Workload {
    /// Checks every value against its range, and against the others.
    pub fn validate(&self) -> Result<()> {
        positive("duration_s", self.duration_s)?;
        self.validate_fleet().context("in [fleet] or [network]")?;
        for (key, sync_ms) in
            [("device_sync_ms", self.disks.device_sync_ms), ("server_sync_ms", self.disks.server_sync_ms)]
        {
            sync_time(key, sync_ms.unwrap_or(0.0)).context("in [disks]")?;
        }
        self.validate_catalog().context("in [catalog]")?;
        self.validate_traffic().context("in [traffic]")?;
        if let Some(backlog) = &self.backlog {
            ensure!(backlog.sites <= self.fleet.sites, "[backlog] has more sites than the fleet");
            not_negative("returns_at_s", backlog.returns_at_s)?;
        }
        for (index, flash) in self.flashes.iter().enumerate() {
            self.validate_flash(flash).with_context(|| format!("in [[flash]] number {}", index + 1))?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            self.validate_fault(index, fault)
                .with_context(|| format!("in [[fault]] number {}", index + 1))?;
        }
        let figures = Report::default().figures();
        for (key, bound) in &self.expect {
            ensure!(figures.contains_key(key), "[expect] names {key}, which is not a key of the report");
            ensure!(bound.min.or(bound.max).is_some(), "[expect] gives {key} neither min nor max");
        }
        Ok(())
    }

    fn validate_fleet(&self) -> Result<()> {
        let fleet = &self.fleet;
        ensure!(fleet.sites > 0 && fleet.servers > 0, "there must be a site and a server");
        ensure!(fleet.devices >= fleet.sites, "every site needs a device");
        ensure!((1..=fleet.servers).contains(&fleet.regions()), "regions must be from 1 to servers");
        not_negative("site_skew", fleet.site_skew)?;
        let weights = &fleet.site_weights;
        ensure!([0, fleet.sites].contains(&weights.len()), "site_weights must have one number for each site");
        ensure!(weights.iter().all(|&it| it > 0.0 && it.is_finite()), "site_weights must be above 0");
        share("gate_share", fleet.gate_share)?;
        not_negative("device_ms", self.network.device_ms)?;
        not_negative("region_ms", self.network.region_ms)?;
        not_negative("backbone_ms", self.network.backbone_ms)
    }

    fn validate_catalog(&self) -> Result<()> {
        let catalog = &self.catalog;
        ensure!(catalog.items > 0 && catalog.assortment > 0, "items and assortment must be at least 1");
        ensure!((1..=1000).contains(&catalog.preload_days), "preload_days must be from 1 to 1000");
        ensure!(catalog.preload_in_flight != Some(0), "preload_in_flight must be at least 1");
        let [least, most] = catalog.stock;
        ensure!(least <= most && most > 0, "stock must be [min, max], and max at least 1");
        share("seated_share", catalog.seated_share)?;
        share("shared_share", catalog.shared_share)?;
        not_negative("item_skew", catalog.item_skew)
    }

    fn validate_traffic(&self) -> Result<()> {
        let traffic = &self.traffic;
        not_negative("actions_per_s", traffic.actions_per_s)?;
        not_negative("device_skew", traffic.device_skew)?;
        let [fewest, most] = traffic.basket;
        ensure!((1..=most).contains(&fewest), "basket must be [min, max], and min at least 1");
        ensure!((0.0..=1.0).contains(&traffic.codes_share), "codes_share must be from 0 to 1");
        let mix = traffic.mix;
        for weight in [mix.sale, mix.refund, mix.upgrade, mix.scan, mix.note, mix.count] {
            not_negative("a weight of mix", weight)?;
        }
        positive("the sum of mix", mix.total())?;
        ensure!(mix.scan == 0.0 || self.fleet.gate_share > 0.0, "mix has scans, but gate_share is 0");
        ensure!(
            mix.scan == mix.total() || self.fleet.gate_share < 1.0,
            "mix needs tills, but gate_share is 1"
        );
        Ok(())
    }

    fn validate_flash(&self, flash: &Flash) -> Result<()> {
        self.within_run(flash.at_s)?;
        positive("for_s", flash.for_s)?;
        positive("requests_per_s", flash.requests_per_s)?;
        ensure!(flash.seats > 0, "seats must be at least 1");
        ensure!((1..=self.fleet.sites).contains(&flash.sites), "sites must be from 1 to the fleet's sites");
        share("named_share", flash.named_share)
    }

    fn validate_fault(&self, index: usize, fault: &Fault) -> Result<()> {
        self.within_run(fault.at_s)?;
        not_negative("for_s", fault.for_s.unwrap_or(0.0))?;
        let most = match fault.target {
            Target::Server | Target::BusiestServer | Target::SeamLeader => self.fleet.servers,
            Target::Region | Target::LargestRegion => self.fleet.regions(),
            Target::Device | Target::BusiestDevice => self.fleet.devices,
            Target::Site | Target::LargestSite => {
                self.fleet.sites - self.backlog.as_ref().map_or(0, |backlog| backlog.sites)
            }
            Target::SameServer | Target::SameDevices => {
                let followed = self.fault_followed_by(index).context("no fault above it has such targets")?;
                ensure!(
                    self.faults[followed].aimed_at_s() <= fault.aimed_at_s(),
                    "its targets are needed before those of number {} are chosen: swap the two",
                    followed + 1
                );
                1
            }
        };
        ensure!((1..=most).contains(&fault.count), "count must be from 1 to {most}, the possible targets");
        match fault.harm {
            Harm::Split => ensure!(fault.target.is_server(), "only servers can be split"),
            Harm::Uplink => ensure!(
                matches!(fault.target, Target::Site | Target::LargestSite),
                "only a site has an uplink"
            ),
            Harm::SlowDisk { sync_ms } => sync_time("sync_ms", sync_ms)?,
            Harm::Rollback { age_s } => not_negative("age_s", age_s)?,
            Harm::Clock { skew_s } => ensure!(skew_s.is_finite(), "skew_s must be finite"),
            Harm::SlowLink { delay_ms, loss } => {
                not_negative("delay_ms", delay_ms).and(share("loss", loss))?
            }
            Harm::Kill | Harm::Pause | Harm::Isolate | Harm::Wipe | Harm::DiskFull => {}
        }
        Ok(())
    }

    fn within_run(&self, at_s: f64) -> Result<()> {
        ensure!((0.0..=self.duration_s).contains(&at_s), "at_s must be from 0 to duration_s");
        Ok(())
    }
}

fn share(key: &str, value: f64) -> Result<()> {
    ensure!((0.0..=1.0).contains(&value), "{key} must be from 0 to 1, not {value}");
    Ok(())
}

fn sync_time(key: &str, value_ms: f64) -> Result<()> {
    ensure!((0.0..=SYNC_MS_MAX).contains(&value_ms), "{key} must be from 0 to {SYNC_MS_MAX}, not {value_ms}");
    Ok(())
}

fn not_negative(key: &str, value: f64) -> Result<()> {
    ensure!(value.is_finite() && value >= 0.0, "{key} must be 0 or more, not {value}");
    Ok(())
}

fn positive(key: &str, value: f64) -> Result<()> {
    ensure!(value.is_finite() && value > 0.0, "{key} must be more than 0, not {value}");
    Ok(())
}
