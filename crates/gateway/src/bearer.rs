//! Who may call the gateway: whoever has one of the tokens in a file.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use seamline_output::Readers;
use sha2::{Digest, Sha256};
use subtle::{Choice, ConstantTimeEq};

use super::problem::Problem;

/// Nothing slows down guessing, so a token must be too long to guess.
const TOKEN_BYTES_MIN: usize = 32;

/// The tokens' digests. Comparing those hides a token's length as well as its contents.
pub struct Bearers(Vec<[u8; 32]>);

impl Bearers {
    /// Reads the file, after making it with one new token if it is missing.
    pub fn open(path: &Path) -> Result<Self> {
        let open = || {
            if !path.exists() {
                let token = hex::encode(rand::random::<[u8; 32]>());
                seamline_output::write(path, &(token + "\n"), Readers::Owner)?;
            }
            Self::parse(&fs::read_to_string(path)?)
        };
        open().with_context(|| format!("cannot use the bearer tokens in {}", path.display()))
    }

    pub fn check(&self, headers: &HeaderMap) -> Result<(), Problem> {
        let credentials = headers.get(AUTHORIZATION).and_then(|header| header.to_str().ok()?.split_once(' '));
        let Some((_, token)) = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")) else {
            return Err(Problem::NoToken);
        };
        let given = digest(token.trim());
        let is_known = self.0.iter().fold(Choice::from(0), |found, known| found | known.ct_eq(&given));
        if is_known.into() { Ok(()) } else { Err(Problem::WrongToken) }
    }

    fn parse(text: &str) -> Result<Self> {
        let tokens: Vec<_> = text.lines().map(str::trim).filter(|line| !line.is_empty()).collect();
        ensure!(
            !tokens.is_empty() && tokens.iter().all(|token| token.len() >= TOKEN_BYTES_MIN),
            "put a token of at least {TOKEN_BYTES_MIN} characters on each line, or delete the file to have one made"
        );
        Ok(Self(tokens.into_iter().map(digest).collect()))
    }
}

fn digest(token: &str) -> [u8; 32] {
    Sha256::digest(token).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_whole_token_of_the_file_is_accepted() {
        let [old, new] = ["a", "b"].map(|letter| letter.repeat(TOKEN_BYTES_MIN));
        let bearers = Bearers::parse(&format!("{old}\n\n{new}\n")).unwrap();
        let accepts = |header: String| {
            bearers.check(&HeaderMap::from_iter([(AUTHORIZATION, header.parse().unwrap())])).is_ok()
        };
        assert!(accepts(format!("Bearer {old}")) && accepts(format!("bearer {new}")));
        for wrong in ["Bearer ".to_owned(), format!("Bearer {}", &old[1..]), format!("Basic {old}"), old] {
            assert!(!accepts(wrong));
        }
    }

    #[test]
    fn a_file_without_a_long_token_is_refused() {
        assert!(Bearers::parse("\n").is_err() && Bearers::parse("password\n").is_err());
    }
}
