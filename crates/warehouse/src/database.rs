//! How to reach PostgreSQL.

use std::env;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustls::ClientConfig;
use tokio::time::timeout;
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;

/// A machine that has lost its power closes no connection. So one ends once that machine has been silent for this long.
const SILENCE_MAX: Duration = Duration::from_secs(60);
const PROBE_INTERVAL: Duration = Duration::from_secs(10);

pub struct Database {
    config: Config,
    tls: MakeRustlsConnect,
}

impl Database {
    /// What the URL or connection string says wins over `PGSSLMODE`, and over this file's limits.
    pub fn new(text: &str, tls: ClientConfig) -> Result<Self> {
        // The library has no names for the stricter modes, but every certificate is checked in full.
        let text = text
            .replace("sslmode=verify-full", "sslmode=require")
            .replace("sslmode=verify-ca", "sslmode=require");
        // The error could repeat the password.
        let mut config: Config = text.parse().ok().context("give --postgres as postgresql://USER@HOST/DATABASE, and an authority by SSL_CERT_FILE in place of sslrootcert")?;
        if config.get_ssl_mode() == SslMode::Prefer && !text.contains("sslmode=prefer") {
            config.ssl_mode(ssl_mode_of_environment()?);
        }
        if config.get_keepalives_idle() == Config::new().get_keepalives_idle() {
            config.keepalives_idle(PROBE_INTERVAL);
        }
        config.keepalives_interval(config.get_keepalives_interval().unwrap_or(PROBE_INTERVAL));
        config.tcp_user_timeout(*config.get_tcp_user_timeout().unwrap_or(&SILENCE_MAX));
        config.connect_timeout(*config.get_connect_timeout().unwrap_or(&PROBE_INTERVAL));
        Ok(Self { config, tls: MakeRustlsConnect::new(tls) })
    }

    pub async fn connect(&self) -> Result<Client> {
        let connecting = async {
            let greeting = timeout(SILENCE_MAX, self.config.connect(self.tls.clone()));
            anyhow::Ok(greeting.await.context("it does not answer")??)
        };
        let (client, connection) = connecting.await.context("cannot connect to PostgreSQL")?;
        // If it fails, so does the client's next call.
        tokio::spawn(connection);
        Ok(client)
    }
}

fn ssl_mode_of_environment() -> Result<SslMode> {
    Ok(match &*env::var_os("PGSSLMODE").unwrap_or_default().to_string_lossy() {
        "disable" => SslMode::Disable,
        "" | "allow" | "prefer" => SslMode::Prefer,
        "require" | "verify-ca" | "verify-full" => SslMode::Require,
        other => bail!("PGSSLMODE is {other:?}: set it to disable, prefer or require"),
    })
}
