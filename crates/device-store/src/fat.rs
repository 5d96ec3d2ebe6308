//! FAT and exFAT number their files afresh at each mount, so a witness there would pass for a copy after every restart.

use std::io;
use std::path::Path;

use seamline_platform::fs;

/// Whether a file is on one of those, or would be once it was made.
pub fn is_on_fat(path: &Path) -> bool {
    let Ok(path) = fs::absolute(path) else { return false };
    path.ancestors().find(|it| fs::is_there(it)).is_some_and(|nearest| is_fat(nearest).unwrap_or(false))
}

#[cfg(any(target_os = "linux", target_os = "android"))]
fn is_fat(path: &Path) -> io::Result<bool> {
    use rustix::io::Errno;

    const FAT: u64 = 0x4d44;
    const EXFAT: u64 = 0x2011_bab0;
    const FUSE: u64 = 0x6573_5546;
    const PROBE_NAME: &str = ".seamline-link";

    let kind = rustix::fs::statfs(path)?.f_type as u64;
    if kind != FUSE {
        return Ok([FAT, EXFAT].contains(&kind));
    }
    // FUSE does not say what is behind it, but those two have no symbolic links.
    let path = path.canonicalize()?;
    let probe = if path.is_dir() { path.join(PROBE_NAME) } else { path.with_file_name(PROBE_NAME) };
    let made = rustix::fs::symlink(".", &probe);
    std::fs::remove_file(probe).ok();
    Ok(matches!(made, Err(Errno::PERM | Errno::NOSYS | Errno::OPNOTSUPP)))
}

#[cfg(target_family = "wasm")]
fn is_fat(_: &Path) -> io::Result<bool> {
    Ok(false)
}

#[cfg(not(any(target_os = "linux", target_os = "android", target_family = "wasm")))]
fn is_fat(path: &Path) -> io::Result<bool> {
    let name = rustix::fs::statfs(path)?.f_fstypename.map(|letter| letter as u8);
    Ok(name.starts_with(b"msdos") || name.starts_with(b"exfat"))
}
