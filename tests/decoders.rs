//! Seeded fuzzing of the decoders that have no such test in their own crate. Checksums are valid,
//! so that the mutations reach the code behind them. `CONTRIBUTING.md` lists the other tests.

use std::fs;
use std::io::{self, Write};

use flushline_disk::{
    AtomicUnit, BlockDevice, CrashWriter, DiskModel, Image, IoCommand, Strategy, Trace, read_crash,
};
use flushline_history::{
    ClientEvent, Completion, Event, RunDirectory, Source, StreamReader, StreamWriter,
};
use flushline_protocol::*;
use flushline_random::fuzz_decoder;
use lz4_flex::frame::{FrameDecoder, FrameEncoder};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::TempDir;

/// Whatever decodes must also survive another round trip.
fn fuzz_message<T: Serialize + DeserializeOwned + PartialEq + std::fmt::Debug>(message: T) {
    fuzz_decoder(&codec::encode(&message), |data| {
        let check_round_trip = |decoded: T| {
            assert_eq!(codec::decode::<T>(&codec::encode(&decoded)).unwrap(), decoded);
        };
        codec::decode(&data).map(check_round_trip).is_ok()
    });
}

fn build_page() -> Success {
    let child = Child { id: InodeId::ROOT, kind: FileKind::Directory };
    let entry = DirectoryEntry { name: Name::new("name").unwrap(), child };
    Success::Page { entries: vec![entry; 3].into(), is_last: true }
}

#[test]
fn server_and_admin_messages_survive_mutations() {
    let id = RequestId { client: ClientId(1), sequence: Sequence(2) };
    let outcome = Outcome::Succeeded(build_page());
    fuzz_message(ServerMessage::Reply(Reply {
        id,
        position: LogPosition::default(),
        outcome,
        grant: Default::default(),
    }));
    let after = Some(RecordKey::Entry(InodeId::ROOT, Name::new("name").unwrap()));
    fuzz_message(AdminRequest::Scan { after, limit: 5 });
    let rules = vec![NetworkRule::default(); 2];
    fuzz_message(AdminRequest::InjectFault(ServerFault::SetNetworkRules(rules)));
    fuzz_message(AdminReply::Status(Box::default()));
    fuzz_message(AdminReply::Counters(Box::default()));
}

#[test]
fn block_traces_survive_mutations() {
    let text = br#"{"event":"write","id":1,"sector":18446744073709551600,"count":12,"fua":false}
{"event":"complete","id":1}
{"event":"flush","id":2}
{"event":"write","id":3,"sector":18446744073709551604,"count":2,"fua":true}
{"event":"fail","id":2}"#;
    fuzz_decoder(text, |data| {
        let trace = Trace::parse_lines(&data[..]);
        trace.is_ok_and(|trace| {
            trace.list_versions(&trace.window().sample_state(Strategy::Uniform, 1)).count() > 0
        })
    });
}

#[test]
fn crash_records_survive_mutations() {
    let directory = TempDir::new().unwrap();
    let mut model = DiskModel::new(Image::new(1 << 20), AtomicUnit::Bytes512);
    for (offset, fua) in [(0, true), (512, false), (512, false)] {
        model.execute_command(IoCommand::Write { offset, data: vec![1; 512].into(), fua }).unwrap();
    }
    let crash = model.power_off(1, 1, Some(Strategy::KeepAll)).unwrap();
    let path = CrashWriter::new(directory.path()).write_crash(&crash).unwrap();
    let file = fs::read(&path).unwrap();
    let (preamble, stream) = file[..file.len() - 4].split_at(12);
    let mut content = Vec::new();
    io::copy(&mut FrameDecoder::new(stream), &mut content).unwrap();
    fuzz_decoder(&content, |data| {
        let mut encoder = FrameEncoder::new(preamble.to_vec());
        encoder.write_all(&data).unwrap();
        let mut file = encoder.finish().unwrap();
        file.extend(crc32c::crc32c(&file).to_le_bytes());
        fs::remove_file(&path).and_then(|()| fs::write(&path, file)).unwrap();
        read_crash(&path).is_ok()
    });
}

/// The staged records of a killed writer have no checksum.
#[test]
fn history_streams_survive_mutations() {
    let root = TempDir::new().unwrap();
    let directory = RunDirectory::new(root.path());
    let mut writer = StreamWriter::open(&directory, Source::Clients(0)).unwrap();
    let id = RequestId { client: ClientId(1), sequence: Sequence(2) };
    let completion =
        Completion::Finished { position: LogPosition::default(), result: Ok(build_page()) };
    let event = Event::Client(ClientEvent::Completed { id, completion });
    (0..50).for_each(|time| writer.append(Timestamp(time), &event).unwrap());
    let file = fs::read(directory.stream_path(Source::Clients(0))).unwrap();
    let last_offset = file.iter().rposition(|&byte| byte != 0).unwrap();
    let path = root.path().join("mutated");
    fuzz_decoder(&file[..=last_offset], |mut data| {
        data.resize(file.len(), 0);
        fs::write(&path, data).unwrap();
        let result = StreamReader::open(&path).and_then(|mut reader| {
            while reader.read_record()?.is_some() {}
            Ok(())
        });
        fs::remove_file(&path).unwrap();
        result.is_ok()
    });
}
