# second-4: `show` said that orders were lost while another command was giving one

**How it showed.** With no fault, `cluster show` ran beside `cluster set-roles` in one directory. Now and then it said "Some lost orders are yet to be repeated". Nothing was lost, and nothing was repeated.

**Cause.** Since [keys-4](keys-4-lost-orders-outrun.md) it compares the directory with the cluster. It read the directory after the cluster had answered, and so found an order that the answer lacked.

**Fix.** It goes by the directory as it was before it asked, as the other commands do.

**Cost.** None.

**Test.** `lost_rulings::show_does_not_take_another_commands_new_order_for_a_lost_one`. It depends on a race: without the fix it failed in one run of three.
