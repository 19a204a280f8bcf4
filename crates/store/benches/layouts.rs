//! Compares segment layouts and codecs in memory on one segment. See journal/storage-layout.md.

#[path = "../tests/suite/workload.rs"]
#[allow(dead_code)]
mod workload;

use std::ops::Range;
use std::time::Instant;

use veract_protocol::*;

type Span = Range<usize>;

/// Level 0 is LZ4; any other is that Zstandard level.
struct Frames {
    level: i32,
    starts: Vec<usize>,
    frames: Vec<Vec<u8>>,
}

impl Frames {
    fn new(stream: &[u8], mut starts: Vec<usize>, level: i32) -> Self {
        starts.push(stream.len());
        let mut compressor = zstd::bulk::Compressor::new(level).unwrap();
        let frames = starts.windows(2).map(|pair| match level {
            0 => lz4_flex::block::compress(&stream[pair[0]..pair[1]]),
            _ => compressor.compress(&stream[pair[0]..pair[1]]).unwrap(),
        });
        Self { level, frames: frames.collect(), starts }
    }

    /// Returns the bytes of `spans`, which are in stream order, and the time taken in microseconds.
    fn read_spans(&self, spans: &[Span]) -> (Vec<u8>, f64) {
        let mut decompressor = zstd::bulk::Decompressor::new().unwrap();
        let (mut output, mut frame, mut loaded_index) = (Vec::new(), vec![1; 1 << 20], usize::MAX);
        let start = Instant::now();
        for mut span in spans.iter().cloned() {
            while !span.is_empty() {
                let index = self.starts.partition_point(|start| *start <= span.start) - 1;
                if index != loaded_index && self.level == 0 {
                    lz4_flex::block::decompress_into(&self.frames[index], &mut frame).unwrap();
                } else if index != loaded_index {
                    decompressor.decompress_to_buffer(&self.frames[index], &mut frame[..]).unwrap();
                }
                loaded_index = index;
                let (base, end) = (self.starts[index], span.end.min(self.starts[index + 1]));
                output.extend_from_slice(&frame[span.start - base..end - base]);
                span.start = end;
            }
        }
        (output, start.elapsed().as_secs_f64() * 1e6)
    }
}

fn main() {
    let mut workload = workload::Workload::new(LaneId(0), 50_000);
    // Each piece is an entry, or the bytes between entries: height, process, bytes.
    let mut pieces: Vec<(Height, Option<ProcessId>, Vec<u8>)> = Vec::new();
    let mut block_starts = vec![0];
    for _ in 0..470 {
        let block = workload.build_block(1, 300, Vec::new());
        let mut rest = &block.bytes()[..];
        block_starts.push(block_starts[block_starts.len() - 1] + rest.len());
        for entry in block.entries() {
            let bytes = encode(entry);
            let offset = rest.windows(bytes.len()).position(|window| window == bytes).unwrap();
            pieces.push((block.height(), None, rest[..offset].to_vec()));
            rest = &rest[offset + bytes.len()..];
            pieces.push((block.height(), Some(entry.process()), bytes));
        }
        pieces.push((block.height(), None, rest.to_vec()));
    }
    let entry_count = 470.0 * 300.0;
    println!("uncompressed: {:.0} B per entry", block_starts.pop().unwrap() as f64 / entry_count);
    println!("order frame level | B/entry compress_us | us/slot at 20% 1% 0.1% | us/block");
    for order in ["block", "process"] {
        if order == "process" {
            pieces.sort_by_key(|piece| piece.1);
        }
        let (mut stream, mut spans) = (Vec::new(), Vec::new());
        for (height, process, bytes) in &pieces {
            spans.push((*height, *process, stream.len()..stream.len() + bytes.len()));
            stream.extend_from_slice(bytes);
        }
        for frame_bytes in [4096, 8192, 16384, 0] {
            for level in [0, -1, 1] {
                let starts = match frame_bytes {
                    0 => block_starts.clone(),
                    _ => (0..stream.len()).step_by(frame_bytes).collect(),
                };
                let start = Instant::now();
                let frames = Frames::new(&stream, starts, level);
                let compress_time = start.elapsed().as_secs_f64() * 1e6 / entry_count;
                let size = frames.frames.iter().map(Vec::len).sum::<usize>() as f64 / entry_count;
                let measure_read = |is_selected: &dyn Fn(Height, Option<ProcessId>) -> bool| {
                    let selected = spans.iter().filter(|span| is_selected(span.0, span.1));
                    let selected: Vec<_> = selected.map(|span| span.2.clone()).collect();
                    let (bytes, time) = frames.read_spans(&selected);
                    assert!(
                        bytes.iter().eq(selected.iter().flat_map(|span| &stream[span.clone()]))
                    );
                    (time, time / selected.len() as f64)
                };
                let slot_times = [0, 7, 70].map(|index| {
                    measure_read(&|_, process| process == Some(workload.processes[index])).1
                });
                let block_time = measure_read(&|height, _| height == 200).0;
                println!(
                    "{order} {frame_bytes} {level} | {size:.0} {compress_time:.2} | {slot_times:.2?} | {block_time:.0}"
                );
            }
        }
    }
}
