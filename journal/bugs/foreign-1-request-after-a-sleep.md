# foreign-1: a request that was made on waking could wait for as long as the device had slept

**How it showed.** By attacking [turns-1](turns-1-thin-downlink.md). A device was suspended for an hour while a message arrived, and made a read before it heard the rest. That read was lost, and had not failed after its 30 s.

**Cause.** Every request was given all the time since the message's last part, even if it had been made later.

**Fix.** No request is left with more than its 30 s.

**Cost.** None.

**Test.** The scripted `a_request_is_not_given_the_time_that_a_message_took_before_it_was_made`.
