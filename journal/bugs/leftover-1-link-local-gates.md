# leftover-1: gates with only link-local addresses did not meet

**Found by** the test pass on problems that users of other products have reported, as what was left of [outside-18](outside-18-gates-on-ipv6.md).

**How it showed.** On a Wi-Fi that gave out no addresses, two gates both admitted one ticket. So they did if only one of them had none.

**Cause.** A device passed over its link-local addresses of IPv6. It could not have called one either: that takes the number of an interface, which mDNS's result and the wire both drop.

**Fix.** A device tells of its link-local addresses if it has no other. Every device also listens for mDNS at those of the interfaces that it uses, and calls a link-local address through each of them.

**Cost.** mDNS asks on IPv6 too, on a network of IPv4. No encoding changes. An earlier release calls no such address.

**What was left.** [Since fixed](tills-that-went-by-old-news.md). Two devices that each have an address on some other network tell of no link-local one, and do not meet. Telling of them always, or for each interface that has no other, was not built: a laptop has several idle interfaces of that kind, and each would cost all its neighbours calls.

**Tests.** The cases `unseen-20` and `leftover-1`.
