//! `seamline move`: makes a device one of another site, or gives it a new key, once its own has all that it sold.

use anyhow::Result;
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
    runtime::Builder::new_current_thread().enable_all().build()?.block_on(Device::move_to(&options))?;
    if let Some(token) = &options.token {
        println!("It is now {}, at {}.", token.identity().name, token.identity().home);
    }
    Ok(())
}
