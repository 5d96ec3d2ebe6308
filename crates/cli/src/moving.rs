//! `seamline move`: makes a device one of another site, or gives it a new key, once its own has all that it sold.

use anyhow::{Result, ensure};
use seamline_device::Device;
use tokio::runtime;

use crate::device::Opening;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    opening: Opening,
}

pub fn run(Arguments { opening }: Arguments) -> Result<()> {
    let options = opening.options();
    ensure!(
        !options.is_of_earlier_release(),
        "the app of this device is of an earlier release, and could not open it afterwards. Update the app and open it once, \
         or move it with that release"
    );
    runtime::Builder::new_current_thread().enable_all().build()?.block_on(Device::move_to(&options))?;
    if let Some(token) = &options.token {
        println!("It is now {}, at {}.", token.identity().name, token.identity().home);
    }
    Ok(())
}
