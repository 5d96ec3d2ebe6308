//! Putting together the uploads that a device sends in pieces, so that its claims can pass them.

use std::mem;

use seamline_core::codec::{self, Malformed};
use seamline_core::limits::UPLOAD_FRAME_BYTES_MAX;
use seamline_core::protocol::{Piece, ToDevice, ToServer};
use seamline_core::{Bytes, Format};
use seamline_link::LinkError;

use super::outlet::Drain;

/// What has come of one connection's next upload. It is bounded as a frame is.
pub(super) struct Pieces<'a> {
    drain: &'a Drain,
    format: Format,
    part: Vec<u8>,
}

impl<'a> Pieces<'a> {
    pub fn new(drain: &'a Drain, format: Format) -> Self {
        Self { drain, format, part: Vec::new() }
    }

    /// Answers a piece, and returns the encoded message that it ends.
    pub fn add(&mut self, Piece { bytes: more, is_last }: Piece) -> Result<Option<Bytes>, LinkError> {
        let bytes = self.part.len() + more.len();
        if self.format < Format::V36 {
            return Err(Malformed("the link's format has no pieces".into()).into());
        }
        if bytes > UPLOAD_FRAME_BYTES_MAX {
            return Err(LinkError::FrameTooLarge { bytes, bytes_max: UPLOAD_FRAME_BYTES_MAX });
        }
        self.part.extend_from_slice(&more);
        self.drain.send(&codec::encode(&ToDevice::PieceTaken));
        Ok(is_last.then(|| mem::take(&mut self.part).into()))
    }

    /// Fails unless a message may come in pieces.
    pub fn check(message: ToServer) -> Result<ToServer, Malformed> {
        match message {
            ToServer::Upload(_) | ToServer::Backlog(_) => Ok(message),
            _ => Err(Malformed("only uploads come in pieces".into())),
        }
    }
}
