//! Condensing on further threads while a long scan goes on. It takes longer than the scan itself.

use std::sync::{Mutex, mpsc};
use std::thread;

const HELPERS: usize = 2;

/// Does `work` on each input that `produce` passes on. Returns what that returned, and the outputs in order.
///
/// No thread is started for a single input, which is all that a stretch usually has.
#[allow(clippy::disallowed_methods, reason = "only a shell runs this, and no output depends on the threads")]
pub(super) fn map_alongside<In: Send, Out: Send, T>(
    produce: impl FnOnce(&mut dyn FnMut(In)) -> T,
    work: impl Fn(In) -> Out + Sync,
) -> (T, Vec<Out>) {
    let (sender, inputs) = mpsc::channel::<(usize, In)>();
    let inputs = Mutex::new(inputs);
    let next = || inputs.lock().ok()?.recv().ok();
    let help = || Vec::from_iter(std::iter::from_fn(next).map(|(index, input)| (index, work(input))));
    thread::scope(|scope| {
        let (mut helpers, mut count) = (Vec::new(), 0);
        let produced = produce(&mut |input| {
            sender.send((count, input)).ok();
            if (1..=HELPERS).contains(&count) {
                // Without it, this thread does the work.
                helpers.extend(thread::Builder::new().spawn_scoped(scope, help));
            }
            count += 1;
        });
        drop(sender);
        let mut outputs = help();
        outputs.extend(helpers.into_iter().flat_map(|helper| helper.join().expect("a summary has panicked")));
        outputs.sort_by_key(|(index, _)| *index);
        (produced, outputs.into_iter().map(|(_, output)| output).collect())
    })
}
