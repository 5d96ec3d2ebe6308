//! One zstd stream, cut into pieces. Each piece can be decompressed as soon as it comes, after all those before it.

use seamline_core::codec::Malformed;
use zstd::stream::raw::{CParameter, Decoder, Encoder, InBuffer, Operation, OutBuffer};

pub struct StreamCompressor(Encoder<'static>);

pub struct StreamDecompressor(Decoder<'static>);

impl StreamCompressor {
    /// Both ends keep the last `1 << window_bits` bytes.
    pub fn new(level: i32, window_bits: u32) -> Self {
        let mut encoder = Encoder::new(level).expect("the level is valid");
        encoder.set_parameter(CParameter::WindowLog(window_bits)).expect("the window is valid");
        Self(encoder)
    }

    /// The next piece begins a new stream.
    pub fn restart(&mut self) {
        self.0.reinit().expect("a stream can be given up at any time");
    }

    /// Adds the next piece to what `buffer` already holds.
    pub fn compress_onto(&mut self, mut buffer: Vec<u8>, plain: &[u8]) -> Vec<u8> {
        let (mut input, mut is_flushed) = (InBuffer::around(plain), false);
        while !is_flushed {
            let written = buffer.len();
            buffer.reserve(plain.len() / 2 + 1);
            let output = &mut OutBuffer::around_pos(&mut buffer, written);
            let outcome = if input.pos() < plain.len() {
                self.0.run(&mut input, output).map(|_| false)
            } else {
                self.0.flush(output).map(|unflushed| unflushed == 0)
            };
            is_flushed = outcome.expect("compressing into memory cannot fail");
        }
        buffer
    }
}

impl Default for StreamDecompressor {
    fn default() -> Self {
        Self(Decoder::new().expect("there is no dictionary to be wrong"))
    }
}

impl StreamDecompressor {
    /// The next piece begins a new stream.
    pub fn restart(&mut self) {
        self.0.reinit().expect("a stream can be given up at any time");
    }

    /// Decompresses the next piece, which most likely has `bytes`. After an error, the stream must be restarted.
    pub fn decompress(&mut self, piece: &[u8], bytes: usize, bytes_max: usize) -> Result<Vec<u8>, Malformed> {
        let (mut input, mut plain) = (InBuffer::around(piece), Vec::new());
        while input.pos() < piece.len() || plain.len() == plain.capacity() {
            let written = plain.len();
            if written > bytes_max {
                return Err(Malformed("a piece of a stream is too long".into()));
            }
            plain.reserve(bytes + 1);
            let outcome = self.0.run(&mut input, &mut OutBuffer::around_pos(&mut plain, written));
            outcome.map_err(|error| Malformed(error.to_string()))?;
        }
        Ok(plain)
    }
}
