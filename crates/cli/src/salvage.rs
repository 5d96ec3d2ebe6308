//! `seamline salvage`: uploads what can still be read of a damaged device, and leaves it ready to be used again.

use std::time::Duration;

use anyhow::{Result, bail};
use seamline_device::{Device, Salvage};
use tokio::runtime;
use tokio::time::timeout;

use crate::device::Opening;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    opening: Opening,
    /// How long to wait for the servers' receipt
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u64,
    /// Go on without what the disk fails to read, and lose the sales in it. Only for sectors that are bad for good
    #[arg(long)]
    give_up_unreadable: bool,
}

pub fn run(arguments: Arguments) -> Result<()> {
    runtime::Builder::new_current_thread().enable_all().build()?.block_on(salvage(arguments))
}

async fn salvage(Arguments { opening, wait, give_up_unreadable }: Arguments) -> Result<()> {
    let options = opening.options();
    let salvaged = if give_up_unreadable {
        Device::salvage_giving_up_unreadable(&options).await?
    } else {
        Device::salvage(&options).await?
    };
    match salvaged {
        None if options.is_of_earlier_release() => {
            println!(
                "Nothing is damaged. Its app is of an earlier release, so it is left as it is: open that app to upload its outbox."
            );
            return Ok(());
        }
        None => println!("Nothing is damaged."),
        Some(Salvage { groups_kept, groups_lost, damaged_files }) => println!(
            "Groups that could be read: {groups_kept}. Missing between them: {groups_lost}. More may be missing before or after.
The device has given up its rights, since a missing sale may have used any of them.
The damaged files are kept in {}, until the device next hears that a customer was erased.",
            damaged_files.display()
        ),
    }
    let device = Device::open(options).await?;
    timeout(Duration::from_secs(wait), device.sync()).await.unwrap_or(Ok(()))?;
    let status = device.status()?;
    device.close().await;
    if status.unreceived_groups > 0 {
        let why = status.last_error.unwrap_or_else(|| "no answer in time".into());
        bail!("its outbox is not uploaded yet ({why}): run this again, or use the device as usual");
    }
    println!("The servers have all of its outbox.");
    Ok(())
}
