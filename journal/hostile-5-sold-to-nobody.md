# hostile-5: stock that is sold to nobody, with no alarm (open)

This is what is left of [security-3](security-3-spent-on-nothing.md), after [hostile-3](hostile-3-off-sale-unnoticed.md). Each case has an expected failure in `off_sale::`. No fix for any was built.

| a stolen device | why the audit cannot tell |
| --- | --- |
| writes whole orders, at any price | Its rows are just those of a real sale, and a price of 0 is a real one too. Only the cash can tell. A limit on sales would refuse honest tills' offline backlogs. |
| has a role that may write more than the books | Its app may keep its sales in any of those keys, and an alarm would name every honest device of such an app. |
| enrolled after the backup that was restored | Only its certificate has its role, so the audit cannot tell it from the case above. Servers would have to enrol such a device again when it calls. That can be done. |
| ends a sale from before a restore, with no refund | An honest refund that reaches a seam before the late sale does is dropped, and leaves the same rows. |
