# Acknowledging alarms

**Problem.** Alarms about the books never end. A new user found one real double entry listed last of twelve, among eleven that a gate had stopped, and could clear none.

| option | why not, or why |
| --- | --- |
| A button, kept in the browser | Each operator, and Prometheus, would go on counting it. |
| A button that writes to the cluster | The console's password, and so any server's key, could then hide an alarm. The console only looks. |
| **A command, and a row in the root** | It takes the authority, and every console reads the same. |

An alarm has no identity of its own, so its id is a hash of its words. One that gets worse is therefore raised afresh. A dead server can recover and die again in the same words, so such an acknowledgement lasts twelve hours.

A scope lists only 50 examples of a kind. Second scans run to hundreds, and those that were acknowledged kept their places, so the rest could never be seen. That list now grows by one for each acknowledgement. The other kinds still stop at 50.
