"""Libraries of earlier releases that join a cluster of this one."""

from pytest import mark

from cases.rig import OLD, V34, Cluster, sync


@mark.fixed("K42")
def test_an_earlier_library_enrols_although_the_root_names_its_founding_format():
    cluster = Cluster()
    for name, release in (("old", OLD), ("later", V34)):
        sync(cluster.device("till", name=name, binary=release))
