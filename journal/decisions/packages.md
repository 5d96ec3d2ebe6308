# Packages, and one RocksDB for a clone

**Problem.** There was nothing to install. The sdist lacked the Rust source, and `cargo install --git URL seamline` named no package.
A first build took 70 minutes of CPU, mostly for RocksDB, and each LTO setting or target folder compiled RocksDB again.

## RocksDB

librocksdb-sys makes its bindings from its own copy of RocksDB 11.8.1, and an upgrade's rollback needs each build to read the other's files. So only that very version is taken.

| option | result |
| --- | --- |
| Debian 12's | 7.8.3: four major versions old |
| conda-forge's, shared | 11.8.1, but it needs a later libstdc++ than Debian 12's. Every binary would need a path into conda's folder. |
| conda-forge's, static | **Chosen.** One archive with libstdc++, snappy, zlib and bzip2. It took 15 s, and the binary needs only libc, libm and libgcc_s. |
| name the library in each script's environment | A plain `cargo build` would then compile RocksDB, and each change between the two would rebuild the server. |
| name it in an ignored `.cargo/config.toml` | **Chosen.** Every cargo command in the clone agrees, and `build-old-release` lost its own search. |

The first try wanted conda-forge's `snappy-static`, which could not be had, so the codecs are Debian's.
A cluster's directory went from 0.1.0's binary to one with conda-forge's library and back, twice, and 52 system tests of formats and disks passed on it. The two libraries' speeds were not compared.
A plain `cargo build` does not notice when `Cargo.lock` names another RocksDB: the scripts do.

## Packages

`dpkg-deb` and `tar` make the two small packages, so there is no packaging tool to install. The package starts nothing, since an upgrade that restarted every server at once would stop sales.
The test runs the commands of each README, and not a copy of them. What it must compile, the sdist and `cargo install`, it compiles without optimization: all seven trials took 13 minutes of CPU.

## Phones

The first check for Android and iOS used zig's headers for the C parts. That proved nothing about a phone's C library, so `check-phones` compiles no C, and needs no zig.
Its first run under qemu found a fault that had nothing to do with arm64: the file `addresses` could be read by other users.

## An install that installed nothing

`install-prerequisites chromium` twice succeeded and installed nothing. The guess was a stand-in for `chromium`. The cause was a file called `env` earlier on the PATH, through which the script ran `apt-get`. The script now asks dpkg afterwards.
