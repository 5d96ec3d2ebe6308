//! A line to each server, over the same TLS port that devices use. It is dialled when it is first needed, and the
//! server hangs up once it has been idle for a while.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use seamline_core::{ServerId, Topology};
use seamline_link::{Activity, Dialer, LinkError, Receiver, Sender};
use seamline_server::shell::{OperatorAnswer, OperatorCall};
use seamline_server::{Finding, Inquiry};

use crate::Error;

/// How long a server that is thought to be running may be silent. An answer that is arriving is waited for.
const PATIENCE: Duration = Duration::from_secs(3);
/// For one that its peers don't hear either. A frozen server would otherwise slow every page down.
const PATIENCE_WITH_ABSENTEES: Duration = Duration::from_millis(400);

type Line = (Sender<OperatorCall>, Receiver<OperatorAnswer>);
/// Where a server's line is kept, and when that server was last heard from.
type Place = Arc<(tokio::sync::Mutex<Option<Line>>, Activity)>;

pub(crate) struct Lines {
    dialer: Dialer,
    /// The latest that any server has told of.
    topology: Mutex<Arc<Topology>>,
    /// The servers that their peers were not hearing from, when last asked.
    absentees: Mutex<BTreeSet<ServerId>>,
    /// Each carries one call at a time, so a console never has more than one in a server's queue.
    lines: Mutex<BTreeMap<ServerId, Place>>,
}

impl Lines {
    pub fn new(dialer: Dialer, topology: Topology) -> Self {
        let (absentees, lines) = Default::default();
        Self { dialer, topology: Mutex::new(topology.into()), absentees, lines }
    }

    pub fn topology(&self) -> Arc<Topology> {
        lock(&self.topology).clone()
    }

    /// Returns whether it was news.
    pub fn learn(&self, topology: &Topology) -> bool {
        let mut known = lock(&self.topology);
        let is_news = topology.version > known.version;
        if is_news {
            *known = topology.clone().into();
        }
        is_news
    }

    pub fn set_absentees(&self, absentees: BTreeSet<ServerId>) {
        *lock(&self.absentees) = absentees;
    }

    pub async fn inquire(&self, server: ServerId, inquiry: Inquiry) -> Result<Finding, Error> {
        match self.call(server, OperatorCall::Inquiry(inquiry)).await? {
            OperatorAnswer::Inquiry(finding) => Ok(finding),
            _ => Err(Error::Unanswered(server, "it answered another question".to_owned())),
        }
    }

    pub async fn call(&self, server: ServerId, call: OperatorCall) -> Result<OperatorAnswer, Error> {
        let unanswered = |reason: &dyn ToString| Error::Unanswered(server, reason.to_string());
        let topology = self.topology();
        let address = &topology.servers.get(&server).ok_or_else(|| unanswered(&"it was removed"))?.address;
        let place = lock(&self.lines).entry(server).or_default().clone();
        let (place, activity) = &*place;
        let answered = async {
            let mut place = place.lock().await;
            // A line is put back only with its answer read, so a call that is given up leaves none behind.
            let reused = match place.take() {
                Some(line) => exchange(line, &call).await.ok(),
                None => None,
            };
            let (line, answer) = match reused {
                Some(exchanged) => exchanged,
                None => exchange(self.dial(server, address, activity).await?, &call).await?,
            };
            *place = Some(line);
            Ok::<_, LinkError>(answer)
        };
        let patience =
            if lock(&self.absentees).contains(&server) { PATIENCE_WITH_ABSENTEES } else { PATIENCE };
        let answer =
            activity.unless_silent(patience, answered).await.map_err(|_| unanswered(&"timed out"))?;
        match answer.map_err(|error| unanswered(&error))? {
            OperatorAnswer::Json(text) => serde_json::from_str(&text).map_err(|error| unanswered(&error)),
            OperatorAnswer::Denied(reason) => Err(unanswered(&reason)),
            answer => Ok(answer),
        }
    }

    async fn dial(&self, server: ServerId, address: &str, activity: &Activity) -> Result<Line, LinkError> {
        let (mut calls, answers) = self.dialer.connect_noting(server, address, activity).await?;
        calls.queue(&OperatorCall::PreferJson);
        Ok((calls, answers))
    }
}

async fn exchange(mut line: Line, call: &OperatorCall) -> Result<(Line, OperatorAnswer), LinkError> {
    line.0.send(call).await?;
    let answer = line.1.receive().await?;
    Ok((line, answer))
}

/// No lock here guards anything that a panic could leave half done.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
