# phone-1: four things went wrong only on a phone

| what went wrong | cause | fix |
| --- | --- | --- |
| No device could open on Android. | Before Rust 1.98 the standard library's file lock always fails there. | The device calls `flock` itself. No test runs on a phone. |
| A `file:` URL as the directory opened once, and was then damaged. | SQLite took it for a URI, and all else for a relative path. | It is refused: `a_file_url_is_refused_before_any_file_is_made`. |
| After three days' sleep the outbox was five seconds old. | `status` went by the monotonic clock, which stands still in sleep. | It reads the wall clock: `the_outboxs_age_counts_the_time_that_a_phone_slept`. |
| A Kotlin `open` that was cancelled kept the directory locked. | `withContext` drops its result if the caller was cancelled. | `open` closes that device: `an open that is cancelled as it ends frees the directory`. |
