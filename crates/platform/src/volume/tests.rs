//! Volumes on a simulated disk, which fails at any call, and at a power cut keeps any of the bytes that were not flushed.

use std::cell::RefCell;
use std::rc::Rc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const HANDLES: usize = 10;

#[derive(Default)]
struct Disk {
    /// Each file as it is read, and as it was last flushed.
    files: [(Vec<u8>, Vec<u8>); HANDLES],
    /// The calls that change it until every one fails, as for a process that is killed.
    calls_left: Option<u32>,
    is_full: bool,
}

#[derive(Clone, Default)]
struct Shared(Rc<RefCell<Disk>>);

struct Simulated(Shared, usize);

impl Shared {
    fn mount(&self) -> io::Result<Volume<Simulated>> {
        Volume::open((0..HANDLES).map(|number| Simulated(self.clone(), number)).collect())
    }

    fn cut_power(&self, random: &mut impl Rng) {
        for (shown, flushed) in &mut self.0.borrow_mut().files {
            match random.random_range(0..3) {
                0 => shown.clone_from(flushed),
                1 => shown
                    .iter_mut()
                    .zip(&*flushed)
                    .filter(|_| random.random())
                    .for_each(|(new, old)| *new = *old),
                _ => {}
            }
            flushed.clone_from(shown);
        }
    }
}

impl Simulated {
    fn change(&self, end: usize, change: impl FnOnce(&mut Vec<u8>, &mut Vec<u8>)) -> io::Result<()> {
        let disk = &mut *self.0.0.borrow_mut();
        if let Some(left) = &mut disk.calls_left {
            *left = left.checked_sub(1).ok_or(ErrorKind::Other)?;
        }
        let (shown, flushed) = &mut disk.files[self.1];
        if end > shown.len() && disk.is_full {
            return Err(ErrorKind::StorageFull.into());
        }
        shown.resize(end.max(shown.len()), 0);
        change(shown, flushed);
        Ok(())
    }
}

impl Handle for Simulated {
    fn bytes(&self) -> io::Result<u64> {
        Ok(self.0.0.borrow().files[self.1].0.len() as u64)
    }

    fn read(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        io::Read::read(&mut &self.0.0.borrow().files[self.1].0[offset as usize..], buffer)
    }

    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        self.change(end, |shown, _| shown[start..end].copy_from_slice(bytes))
    }

    fn set_bytes(&self, bytes: u64) -> io::Result<()> {
        self.change(bytes as usize, |shown, _| shown.truncate(bytes as usize))
    }

    fn flush(&self) -> io::Result<()> {
        self.change(0, |shown, flushed| flushed.clone_from(shown))
    }
}

/// Each file is given its own inode number for its contents.
fn create(volume: &mut Volume<Simulated>, name: &str) -> io::Result<(usize, Node)> {
    let node = volume.create_file(Path::new(name), 0)?;
    let place = node.place.unwrap();
    volume.write(place, &node.inode.to_le_bytes(), 0).map(|()| (place, node))
}

fn contents(volume: &mut Volume<Simulated>, place: usize) -> Vec<u8> {
    let mut bytes = vec![0; volume.bytes(place) as usize];
    volume.read(place, &mut bytes, 0).unwrap();
    bytes
}

#[test]
fn a_crash_leaves_the_names_of_some_moment_since_the_last_sync_and_each_with_its_own_bytes() {
    for seed in 0..300 {
        let (mut random, disk) = (ChaCha8Rng::seed_from_u64(seed), Shared::default());
        let mut volume = disk.mount().unwrap();
        let (mut allowed, mut synced) = (vec![volume.names.clone()], BTreeSet::new());
        for _crash in 0..8 {
            disk.0.borrow_mut().calls_left = Some(random.random_range(0..30));
            while disk.0.borrow().calls_left != Some(0) {
                let [name, other] = [(); 2].map(|()| random.random_range(0..4).to_string());
                let mut has_synced_names = false;
                match random.random_range(0..5) {
                    0 => _ = create(&mut volume, &name),
                    1 => {
                        let created = create(&mut volume, &name);
                        if let Ok(node) = created.and_then(|(place, node)| volume.sync(place).map(|()| node))
                        {
                            has_synced_names = synced.insert(node.inode);
                        }
                    }
                    2 => _ = volume.rename(Path::new(&name), Path::new(&other)),
                    3 => _ = volume.remove(Path::new(&name)),
                    _ => has_synced_names = volume.sync_names().is_ok(),
                }
                if has_synced_names {
                    allowed.clear();
                }
                allowed.push(volume.names.clone());
            }
            disk.0.borrow_mut().calls_left = None;
            // Otherwise it is a kill, and a later power cut may yet lose what this run wrote.
            if random.random() {
                disk.cut_power(&mut random);
            }
            volume = disk.mount().unwrap();
            assert!(allowed.contains(&volume.names), "seed {seed}");
            allowed = vec![volume.names.clone()];
            for node in volume.names.clone().values() {
                let Some(found) = node.place.map(|place| contents(&mut volume, place)) else { continue };
                let is_unsaved = found.is_empty() && !synced.contains(&node.inode);
                assert!(is_unsaved || found == node.inode.to_le_bytes(), "seed {seed}");
            }
        }
    }
}

#[test]
fn a_full_disk_can_still_rename_and_remove_and_so_get_room_back() {
    let disk = Shared::default();
    let mut volume = disk.mount().unwrap();
    create(&mut volume, "ballast").unwrap();
    disk.0.borrow_mut().is_full = true;
    assert_eq!(create(&mut volume, "more").unwrap_err().kind(), ErrorKind::StorageFull);
    volume.rename(Path::new("ballast"), Path::new("a longer name than before")).unwrap();
    volume.sync_names().unwrap();
    volume.remove(Path::new("a longer name than before")).unwrap();
    assert_eq!(disk.mount().unwrap().used_bytes(), 0);
}

#[test]
fn a_volume_tells_whether_its_disk_has_room_and_keeps_none_of_it() {
    let disk = Shared::default();
    let mut volume = disk.mount().unwrap();
    assert!(volume.has_room(100));
    assert_eq!(volume.used_bytes(), 0);
    disk.0.borrow_mut().is_full = true;
    assert!(!volume.has_room(100));
}

#[test]
fn a_file_that_is_removed_while_open_keeps_its_bytes_and_its_place_until_it_is_closed() {
    let mut volume = Shared::default().mount().unwrap();
    let (place, node) = create(&mut volume, "log").unwrap();
    volume.retain(place);
    volume.remove(Path::new("log")).unwrap();
    assert_ne!(create(&mut volume, "log").unwrap().0, place);
    assert_eq!(contents(&mut volume, place), node.inode.to_le_bytes());
    let spare = volume.spare();
    volume.release(place);
    assert_eq!((volume.bytes(place), volume.spare()), (0, spare + 1));
}

#[test]
fn a_directory_moves_with_all_that_is_in_it() {
    let mut volume = Shared::default().mount().unwrap();
    volume.create_directory(Path::new("old"), 0).unwrap();
    let (_, node) = create(&mut volume, "old/file").unwrap();
    create(&mut volume, "older").unwrap();
    volume.rename(Path::new("old"), Path::new("new")).unwrap();
    assert_eq!(volume.path_of(node).unwrap(), Path::new("new/file"));
    assert_eq!(volume.children(Path::new("")), [Path::new("new"), Path::new("older")]);
}

#[test]
fn files_whose_names_are_lost_are_refused_and_not_emptied() {
    let disk = Shared::default();
    let mut volume = disk.mount().unwrap();
    let (place, _) = create(&mut volume, "sales").unwrap();
    volume.sync(place).unwrap();
    disk.0.borrow_mut().files[..2].iter_mut().for_each(|(shown, _)| shown.fill(0));
    assert_eq!(disk.mount().err().unwrap().kind(), ErrorKind::InvalidData);
    assert_eq!(disk.0.borrow().files[2 + place].0.len(), 8);
}

#[test]
fn reads_show_every_write_and_a_kill_leaves_the_writes_up_to_some_point_since_the_last_sync() {
    for seed in 0..100 {
        let (mut random, disk) = (ChaCha8Rng::seed_from_u64(seed), Shared::default());
        let mut volume = disk.mount().unwrap();
        let places = ["one", "other"].map(|name| create(&mut volume, name).unwrap().0);
        let mut model = places.map(|place| contents(&mut volume, place));
        let (mut moments, mut ends) = (vec![model.clone()], [0; 2]);
        for _ in 0..200 {
            let (file, count) = (usize::from(random.random_ratio(1, 5)), random.random_range(1..40));
            let (place, bytes) = (places[file], &mut model[file]);
            let start = if random.random_ratio(1, 4) { random.random_range(0..300) } else { ends[file] };
            ends[file] = start + count;
            match random.random_range(0..20) {
                0 => {
                    volume.set_bytes(place, start as u64).unwrap();
                    bytes.resize(start, 0);
                }
                1 => {
                    volume.sync(place).unwrap();
                    moments.clear();
                }
                2..10 => {
                    let written = vec![random.random(); count];
                    volume.write(place, &written, start as u64).unwrap();
                    bytes.resize(bytes.len().max(start + count), 0);
                    bytes[start..start + count].copy_from_slice(&written);
                }
                _ => {
                    let mut read = vec![0; count];
                    let count = volume.read(place, &mut read, start as u64).unwrap();
                    assert!(
                        read[..count].iter().eq(bytes.iter().skip(start).take(read.len())),
                        "seed {seed}"
                    );
                }
            }
            moments.push(model.clone());
            let left = places.map(|place| disk.0.borrow().files[2 + place].0.clone());
            assert!(moments.contains(&left), "seed {seed}");
        }
    }
}

#[test]
fn the_pool_can_grow() {
    let disk = Shared::default();
    let mut volume = Volume::open((0..2).map(|number| Simulated(disk.clone(), number)).collect()).unwrap();
    assert_eq!(create(&mut volume, "file").unwrap_err().kind(), ErrorKind::StorageFull);
    volume.extend(Simulated(disk, volume.handles())).unwrap();
    create(&mut volume, "file").unwrap();
}
