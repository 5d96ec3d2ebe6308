//! The key that a cluster's directory acts with: the root's if that is there, and otherwise an operator's certificate.
//!
//! Servers judge what a certificate may do. The checks here only give the reason before anything is begun.

use std::fs::{self, File};
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result, bail, ensure};
use seamline_core::{DeviceId, Identity, Revocation, Role, Scope, Topology};
use seamline_link::{Authority, Credentials, Deputy, Power, Token, unix_seconds};

use crate::config::ClusterDirectory;
use crate::tags::draw_devices;

pub enum Signer {
    Root(Box<Authority>),
    Deputy(Box<Deputy>),
}

impl Signer {
    pub fn credentials(&self) -> Credentials {
        match self {
            Self::Root(root) => root.operator_credentials(),
            Self::Deputy(deputy) => deputy.credentials().clone(),
        }
    }

    pub fn cluster_name(&self) -> String {
        match self {
            Self::Root(root) => root.cluster_name(),
            Self::Deputy(deputy) => deputy.cluster_name(),
        }
    }

    /// What to give a server, to revoke a device.
    pub fn revoke(&self, device: DeviceId, number: u32) -> Revocation {
        match self {
            Self::Root(root) => root.revoke(device, number),
            Self::Deputy(deputy) => deputy.revoke(device, number),
        }
    }

    /// A random id that it can make a token for.
    pub fn draw_device(&self) -> DeviceId {
        match self {
            Self::Root(_) => DeviceId(rand::random()),
            Self::Deputy(deputy) => deputy.terms().draw_device(),
        }
    }

    pub fn token_for(&self, topology: &Topology, identity: Identity, expires: SystemTime) -> Result<Token> {
        let deputy = match self {
            Self::Root(root) => return Ok(root.token_for(topology, identity, expires)?),
            Self::Deputy(deputy) => deputy,
        };
        let terms = deputy.terms();
        ensure!(
            unix_seconds(SystemTime::now()) < terms.expires_unix_s
                && terms.incarnation == topology.incarnation,
            "this operator's certificate has expired, or ended with a restore: ask for a new one"
        );
        Ok(deputy.token_for(topology, identity, expires)?)
    }
}

impl ClusterDirectory<'_> {
    pub(crate) fn deputy_path(&self) -> PathBuf {
        self.0.join("operator.pem")
    }

    /// `authority.pem` may be a link to a safe that is shut.
    fn has_only_a_deputy(&self) -> bool {
        !self.authority_path().exists() && self.deputy_path().exists()
    }

    pub(crate) fn authority(&self) -> Result<Authority> {
        let path = self.authority_path();
        if self.has_only_a_deputy() {
            bail!(
                "that needs the root key, and no operator's certificate can do it: put it, or a link to it, at {}",
                path.display()
            );
        }
        let read = || anyhow::Ok(Authority::from_pem(&fs::read_to_string(&path)?)?);
        read().with_context(|| format!("cannot read {}, which `seamline init` makes", path.display()))
    }

    /// Fails unless it has a power.
    pub(crate) fn signer(&self, needed: Power) -> Result<Signer> {
        if !self.has_only_a_deputy() {
            return Ok(Signer::Root(self.authority()?.into()));
        }
        let path = self.deputy_path();
        let read = || anyhow::Ok(Deputy::from_pem(&fs::read_to_string(&path)?)?);
        let deputy = read().with_context(|| format!("cannot read {}", path.display()))?;
        let power = deputy.terms().power;
        ensure!(
            power >= needed,
            "that needs the power `{needed}`, and {} has only `{power}`",
            path.display()
        );
        Ok(Signer::Deputy(deputy.into()))
    }

    /// Ids that `draw` gives, and whose tags no other device of this directory has.
    pub(crate) fn new_devices(&self, count: usize, draw: impl FnMut() -> DeviceId) -> Result<Vec<DeviceId>> {
        let path = self.tags_path();
        draw_devices(&path, count, draw).with_context(|| format!("cannot add to {}", path.display()))
    }

    /// Ids for devices that may sign tickets. No other command takes a blank while the file that it returns is open, so they
    /// must be [noted](Self::note_ids) by then.
    pub(crate) fn new_signing_devices(
        &self,
        signer: &Signer,
        (home, role): (Scope, Role),
        count: usize,
    ) -> Result<(Vec<DeviceId>, Option<File>)> {
        let Signer::Deputy(deputy) = signer else {
            return Ok((self.new_devices(count, || signer.draw_device())?, None));
        };
        let lock = File::open(self.deputy_path())?;
        lock.lock().context("cannot lock operator.pem")?;
        let used = self.tokens()?;
        let devices =
            Vec::from_iter(deputy.blanks(home, role).filter(|it| !used.contains_key(it)).take(count));
        ensure!(
            devices.len() == count,
            "this operator's certificate can make {} more tokens for a {role} of {home}. Check both names, or ask for a new \
            certificate: one knows only the sites and roles of the day that it was issued, and has `--devices` tokens for each site",
            devices.len()
        );
        Ok((devices, Some(lock)))
    }

    /// A token for a device that does one job, and signs no ticket.
    pub fn token(&self, name: &str, home: Scope, role: Role, expires: SystemTime) -> Result<Token> {
        let signer = self.signer(Power::Run)?;
        let device = self.new_devices(1, || signer.draw_device())?[0];
        signer.token_for(&self.topology()?, Identity { device, name: name.to_owned(), home, role }, expires)
    }
}
