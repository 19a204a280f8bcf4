//! Counts its messages, whatever their payloads. Messages and queries output the count in decimal.

use veract_guest::{Context, Process, Result, StateReader, StateWriter, export_process};

struct Counter {
    message_count: u64,
}

impl Process for Counter {
    fn init(_context: &Context, _payload: &[u8]) -> Result<Self> {
        Ok(Self { message_count: 0 })
    }

    fn handle_message(&mut self, context: &Context, payload: &[u8]) -> Result {
        self.message_count += 1;
        self.handle_query(context, payload)
    }

    fn handle_query(&self, context: &Context, _payload: &[u8]) -> Result {
        context.write_output(self.message_count.to_string());
        Ok(())
    }

    fn export_state(&self, writer: &mut StateWriter) -> Result {
        writer.write_bytes(&self.message_count.to_le_bytes())
    }

    fn migrate(_context: &Context, reader: &mut StateReader, _payload: &[u8]) -> Result<Self> {
        // Every earlier build of this example exports its whole state.
        reader.accept_unmarked_export();
        Ok(Self { message_count: u64::from_le_bytes(reader.read_array()?) })
    }
}

export_process!(Counter);
