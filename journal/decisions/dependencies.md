# Checking dependencies

`scripts/check-dependencies` runs cargo-deny with `deny.toml`. Every crate comes from the one registry. All have a permissive licence among their choices except UniFFI's,
which are MPL-2.0 and are only in the SDKs.

**The advisories have so far been checked only against a copy of the RustSec database from 24 February 2025**, since the live one was out of reach. It flagged nothing. That says little about anything published
later, so run the script with a network before a release. The same goes for yanked versions, which an offline run cannot be trusted to know.

Two later advisories are known from other projects' reports, both against dependencies of `raft` 0.7: a stack overflow in protobuf 2's parser, and fxhash being unmaintained. `deny.toml` says why neither matters here.
`raft` calls that parser only on proposals that change its voters, and Seamline's encoding of Raft's messages has no way to express one.
