"""The way on from `archive`'s refusal, when a restore has lost a device's enrolment."""

from pytest import mark

from cases.rig import ENTRY, FRIDAY, OLD, Cluster, expect


@mark.fixed("handover-5")
def test_an_archive_goes_ahead_once_a_device_that_a_restore_forgot_is_discarded():
    cluster = Cluster()
    till = cluster.device("till")
    till.sell(1, ENTRY)
    till.sync()
    backup = cluster.backup()
    gate = cluster.gate(binary=OLD).close()
    cluster.restore(backup)
    cluster.accept_losses(gate.name)
    till.sync()
    for flag in "--accept-old-gateways", "--accept-old-gates":
        refused = cluster.command("archive", "fri.archive", *FRIDAY, flag)
        expect(not refused.worked and gate.id in refused.said, f"the gate is not named: {refused.said}")
    cluster.must("cluster", "revoke", gate.id)
    cluster.must("cluster", "discard", gate.id, "--accept-losing-edits")
    cluster.must("archive", "fri.archive", *FRIDAY)
