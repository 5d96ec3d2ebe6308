"""A disk with a cache. A power cut leaves each file, and each folder's names, at any version since its own last sync."""

import itertools
from collections.abc import Hashable, Iterator
from typing import NamedTuple, TypeVar

T = TypeVar("T")

# The database's folder, and the witness's. They may be on different volumes.
DATA, BESIDE = 0, 1


class Name(NamedTuple):
    folder: int
    stem: str
    number: int = 0


Names = frozenset[tuple[Name, int]]


def replaced(items: tuple[T, ...], index: int, item: T) -> tuple[T, ...]:
    return (*items[:index], item, *items[index + 1:])


class Disk(NamedTuple):
    """Of each list of versions, the first is durable and the last is what a read returns. A file's index is its inode."""

    folders: tuple[tuple[Names, ...], ...] = ((frozenset(),), (frozenset(),))
    files: tuple[tuple[Hashable, ...], ...] = ()

    def names(self) -> dict[Name, int]:
        return {name: inode for versions in self.folders for name, inode in versions[-1]}

    def find(self, stem: str) -> list[tuple[Name, int]]:
        return sorted((name, inode) for name, inode in self.names().items() if name.stem == stem)

    def read(self, inode: int) -> Hashable:
        return self.files[inode][-1]

    def write(self, inode: int, *versions: Hashable) -> "Disk":
        return self._replace(files=replaced(self.files, inode, self.files[inode] + versions))

    def sync(self, inode: int) -> "Disk":
        return self._replace(files=replaced(self.files, inode, self.files[inode][-1:]))

    def sync_folder(self, folder: int) -> "Disk":
        return self._replace(folders=replaced(self.folders, folder, self.folders[folder][-1:]))

    def relink(self, old: Name | None, new: Name | None, inode: int) -> "Disk":
        folder = next(name.folder for name in (old, new) if name)
        names = {entry for entry in self.folders[folder][-1] if entry[0] not in (old, new)} | ({(new, inode)} if new else set())
        return self._replace(folders=replaced(self.folders, folder, (*self.folders[folder], frozenset(names))))

    def create(self, name: Name, content: Hashable = None) -> "Disk":
        """The new file is durable, and shares its inode with no earlier one."""
        return self._replace(files=(*self.files, (content,))).relink(None, name, len(self.files)).sync_folder(name.folder)

    def remove(self, names: list[Name]) -> "Disk":
        disk = self
        for name in names:
            disk = disk.relink(name, None, 0)
        return disk.settled()

    def settled(self) -> "Disk":
        """With everything synced, and the contents of deleted files forgotten."""
        named = set(self.names().values())
        files = tuple(versions[-1:] if inode in named else (None,) for inode, versions in enumerate(self.files))
        return Disk(tuple(versions[-1:] for versions in self.folders), files)

    def after_power_cuts(self) -> Iterator["Disk"]:
        for folders in itertools.product(*self.folders):
            for files in itertools.product(*self.files):
                yield Disk(tuple((names,) for names in folders), tuple((content,) for content in files))
