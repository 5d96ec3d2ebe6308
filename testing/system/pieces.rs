//! Uploads that come in pieces, so that other messages can pass them.

use seamline_core::limits::UPLOAD_FRAME_BYTES_MAX;
use seamline_core::protocol::{Goodbye, Piece, Read, RequestId, ToDevice, ToServer, Upload};
use seamline_core::{Bytes, codec};

use crate::harness::*;

fn piece(bytes: &[u8], is_last: bool) -> ToServer {
    ToServer::Piece(Piece { bytes: Bytes::copy_from_slice(bytes), is_last })
}

#[tokio::test]
async fn a_read_is_answered_between_the_pieces_of_an_upload() {
    let cluster = Cluster::start(3).await;
    let mut session = RawDevice::join(&cluster, north()).await.welcomed(&cluster, 1).await;
    let groups = vec![vec![blind_write(north(), "photo", vec![7; 100_000])]];
    let upload = codec::encode(&ToServer::Upload(Upload { run: RUN, first: 1, groups }));
    let (head, tail) = upload.split_at(60_000);
    session.ask(piece(head, false), |it| matches!(it, ToDevice::PieceTaken)).await;
    let read = Read { scope: north(), keys: vec!["photo".into()], prefixes: Vec::new(), after: None };
    let read = ToServer::Read(RequestId(1), read);
    let is_page = |it: &ToDevice| matches!(it, ToDevice::Read(..));
    assert!(
        matches!(session.ask(read.clone(), is_page).await, ToDevice::Read(_, Ok(page)) if page.rows.is_empty())
    );
    session.ask(piece(tail, true), |it| matches!(it, ToDevice::Receipt(_))).await;
    let ToDevice::Read(_, Ok(page)) = session.ask(read, is_page).await else { panic!("the read failed") };
    assert_eq!(page.rows[0].1.value(), Some(&vec![7; 100_000].into()));
}

#[tokio::test]
async fn pieces_make_nothing_but_an_upload_that_would_fit_a_frame() {
    let cluster = Cluster::start(3).await;
    let raw = RawDevice::join(&cluster, north()).await;
    let nested = piece(&codec::encode(&piece(&[], true)), true);
    assert!(raw.rejection_of(&cluster, &nested).await.contains("only uploads"));
    raw.rejection_of(&cluster, &piece(&[], true)).await;

    let mut session = raw.welcomed(&cluster, 1).await;
    for _ in 0..3 {
        session.sender.send(&piece(&vec![0; UPLOAD_FRAME_BYTES_MAX / 3 + 1], false)).await.unwrap();
    }
    assert!(matches!(session.goodbye().await, Goodbye::Rejected(_)));
}
