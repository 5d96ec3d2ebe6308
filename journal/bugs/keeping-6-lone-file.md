# keeping-6: an emptied server keeps to a file that listed only itself

**How it showed.** A server with an empty disk was started once with a file that had no other server. Given the right file, it still called nobody, said that it was serving, and was never `repaired`.

**Cause.** With no stored placement, a server [goes by its file](deletions-1-edited-file.md) if a majority of the servers in that have none either. Alone, it is that majority. It then stored the placement, which outranks any file.

**Fix.** A placement of one server that comes from the file is not stored, unless `--found` is given. So the next start asks again.

**Cost.** None. While it has the wrong file it is still a cluster of one, since a real one needs its file to rebuild a damaged state. A till that could reach only that server got no receipt, and kept its view.
With `--found` as well as that file it founded a second cluster, until [limits-9](limits-9-lone-founder.md).

**Test.** `an_emptied_server_learns_the_cluster_although_its_file_once_listed_no_other`, on processes.
