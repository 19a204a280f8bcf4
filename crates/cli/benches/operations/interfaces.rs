//! One operation through each of the three interfaces.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use serde_json::json;
use veract_client::Client;
use veract_examples::COUNTER;
use veract_gateway::view::Base64;
use veract_protocol::{
    Bytes, ClientMessage, LogPage, MessageId, ProcessId, SecretKey, ShardId, Slot, Spawn, decode,
    encode,
};

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_veract");

pub enum Operation {
    Spawn,
    Send {
        process: ProcessId,
        payload: Bytes,
        wait: bool,
    },
    Query(ProcessId),
    State(ProcessId),
    Log(ProcessId, Slot),
    /// The head of a log, and then its last entry.
    LastEntry(ProcessId),
    Trace(MessageId),
}

pub struct Interfaces {
    pub client: Client,
    pub key: SecretKey,
    pub network_file: PathBuf,
    pub home_directory: PathBuf,
    pub agent: ureq::Agent,
    pub http_url: String,
}

impl Interfaces {
    pub async fn call_library(&self, operation: &Operation) -> anyhow::Result<()> {
        let Self { client, key, .. } = self;
        match operation {
            Operation::Spawn => drop(client.submit(self.sign_spawn()).await?),
            Operation::Send { process, payload, wait: false } => {
                drop(client.send(key, *process, payload.clone()).await?)
            }
            Operation::Send { process, payload, .. } => {
                drop(client.settle(client.sign_message(key, *process, payload.clone())).await?)
            }
            Operation::Query(process) => drop(client.query(*process, None, "").await?),
            Operation::State(process) => drop(client.read_state(*process, None).await?),
            Operation::Log(process, last_slot) => {
                let mut reader = client.open_log(*process, 1..=*last_slot);
                while reader.read_page().await?.is_some() {}
            }
            Operation::LastEntry(process) => {
                let slot = client.get_head(*process).await?.slot;
                anyhow::ensure!(
                    client.read_log(*process, slot..=slot, false).await?.entries.len() == 1
                );
            }
            Operation::Trace(message_id) => drop(
                client.wait_for_settlement(&client.find_message(*message_id, None).await?).await?,
            ),
        }
        Ok(())
    }

    pub fn call_gateway(&self, operation: &Operation) -> anyhow::Result<()> {
        let get = |path: String| {
            read_body(self.agent.get(format!("{}/v1/{path}", self.http_url)).call()?)
        };
        let post = |path: String, body: String| {
            read_body(
                self.agent
                    .post(format!("{}/v1/{path}", self.http_url))
                    .content_type("application/json")
                    .send(body)?,
            )
        };
        let submit = |message: ClientMessage, wait: bool| {
            post(
                format!("messages?wait={wait}"),
                json!({ "message": Base64(encode(&message).into()) }).to_string(),
            )
        };
        match operation {
            Operation::Spawn => drop(submit(self.sign_spawn(), false)?),
            Operation::Send { process, payload, wait } => {
                drop(submit(self.client.sign_message(&self.key, *process, payload.clone()), *wait)?)
            }
            Operation::Query(process) => {
                drop(post(format!("processes/{process}/query"), String::new())?)
            }
            Operation::State(process) => drop(get(format!("processes/{process}/state"))?),
            Operation::Log(process, last_slot) => {
                let mut slot = 1;
                while slot <= *last_slot {
                    let body = get(format!(
                        "processes/{process}/log?from={slot}&to={last_slot}&proof_only=true"
                    ))?;
                    let proof: Base64 = serde_json::from_value(
                        serde_json::from_slice::<serde_json::Value>(&body)?["proof"].take(),
                    )?;
                    slot += decode::<LogPage>(&proof.0)?.entries.len() as Slot;
                }
            }
            Operation::LastEntry(process) => {
                let head: serde_json::Value =
                    serde_json::from_slice(&get(format!("processes/{process}"))?)?;
                get(format!("processes/{process}/log?from={}", head["last_slot"]))?;
            }
            Operation::Trace(message_id) => {
                drop(get(format!("messages/{message_id}/cascade?wait=true"))?)
            }
        }
        Ok(())
    }

    pub fn run_command(&self, operation: &Operation) -> anyhow::Result<()> {
        let arguments = match operation {
            Operation::Spawn => "spawn example:counter".to_owned(),
            Operation::Send { process, payload, wait } => {
                std::fs::write(self.home_directory.join("payload"), payload)?;
                format!("send {process} --data-file payload {}", if *wait { "--wait" } else { "" })
            }
            Operation::Query(process) => format!("query {process}"),
            Operation::State(process) => format!("state {process}"),
            Operation::Log(process, last_slot) => format!("log {process} --to {last_slot}"),
            Operation::LastEntry(process) => format!("log {process}"),
            Operation::Trace(message_id) => format!("trace {message_id} --wait"),
        };
        let mut command = self.build_command(&arguments);
        anyhow::ensure!(
            command.stdout(Stdio::null()).status()?.success(),
            "`veract {arguments}` failed"
        );
        Ok(())
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split_whitespace()).arg("--json").current_dir(&self.home_directory);
        command.env("HOME", &self.home_directory).env("VERACT_NETWORK", &self.network_file);
        command
    }

    pub fn sign_spawn(&self) -> ClientMessage {
        self.client.sign_spawn(
            &self.key,
            ShardId(0),
            Spawn::new(COUNTER.hash(), self.key.public_key()),
            "",
        )
    }
}

pub fn read_body(response: ureq::http::Response<ureq::Body>) -> Result<Vec<u8>, ureq::Error> {
    response.into_body().into_with_config().limit(u64::MAX).read_to_vec()
}
