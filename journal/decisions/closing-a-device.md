# What a device hands back as it is closed

A till stocks up on what its customers ask for. Its app knows nothing of those units, so nothing handed them back: 300 tills that each sold three posters left 938 of 2,000 off sale.

`close` now hands them back if the device is online, and waits up to two seconds for the receipt. It keeps forecasts, holds and reservations, which the app asked for. An offline device keeps everything, since nobody else could have the units, and it may open again offline.

A device that is killed hands back nothing. An item that must never be stranded is listed `on_demand`.
