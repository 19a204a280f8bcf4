//! The caller of a request, and the steps that remain until its response.

use veract_archive::ReadLease;
use veract_packets::{Request, Response};
use veract_protocol::{
    BlockMetadata, Bytes, Checkpoint, Cursor, Error, LaneHead, LaneId, RegistryChange,
    RegistryVersion, Result, Signed,
};
use veract_state_machine::{Address, Context, Peer};

use crate::{corrections::Repair, reader::Reader};

/// Where the response to a request goes.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub address: Address,
    pub request_id: u64,

    /// Whether a storage node has passed the request on, so that it goes no further.
    pub is_forwarded: bool,
}

/// Returns the machine that serves the requests of `peer`.
pub fn get_request_machine(peer: Peer) -> LaneId {
    match peer {
        Peer::Client(_) => LaneId::CLIENT_REQUESTS,
        Peer::Node(_) | Peer::Operator => LaneId::NODE_REQUESTS,
    }
}

impl Caller {
    pub fn new(address: Address, request_id: u64) -> Self {
        Self { address, request_id, is_forwarded: false }
    }

    pub fn send_response<C>(self, context: &mut Context<C>, response: Result<Response>) {
        context.send_response(self.address, self.request_id, response);
    }

    /// Refuses a request that has waited in a queue for too long.
    pub fn report_expiry<C>(self, context: &mut Context<C>) {
        context.count("storage_expired_reads", 1);
        let reason = "no worker was free before the request's deadline".to_owned();
        self.send_response(context, Err(Error::Overloaded(reason)));
    }

    /// Responds if `result` is an error. After success, a later step responds.
    pub fn report_error<C>(self, context: &mut Context<C>, result: Result<()>) {
        if let Err(error) = result {
            self.send_response(context, Err(error));
        }
    }
}

pub type Job = Box<dyn FnOnce() -> Result<Step> + Send>;

/// What remains to be done for a request.
pub enum Step {
    Respond(Box<Response>),
    /// Continue once the log is certified up to this block, from which the step was derived.
    AfterCertification(BlockMetadata, Box<Step>),
    /// Run with the latest certificate.
    Read(Box<dyn FnOnce(Reader) -> Result<Step> + Send>),
    /// Run without a certificate.
    ReadObjects(Job),
    /// Run a check whose cost an anonymous caller controls.
    Validate(Validation),
    Append(Box<Append>),
    /// Start this request again once the archive has fetched what its read has lacked.
    AwaitArchive(Box<RepeatedRequest>),
    AskValidators(Box<ValidatorQuery>),
}

/// A request whose read may need bytes of the archive.
pub struct RepeatedRequest {
    pub request: Request,
    pub lease: ReadLease,
    /// How often it has waited for fetches, and for older leases.
    pub retry_count: u8,
    pub refusal_count: u64,
}

/// A request that this node cannot answer from its own state.
pub struct ValidatorQuery {
    pub request: Box<Request>,
    /// Without it, the answer of one validator is the response.
    pub confirmation: Option<Confirmation>,
}

/// Returns this node's signed statement, if the answers of two validators agree on it.
pub type SignAgreement = Box<dyn Fn(&Response, &Response) -> Option<Response> + Send>;

pub struct Confirmation {
    /// This node's last block when the request arrived.
    pub block: LaneHead,
    pub sign: SignAgreement,
}

impl From<ValidatorQuery> for Step {
    fn from(query: ValidatorQuery) -> Self {
        Self::AskValidators(Box::new(query))
    }
}

impl From<Response> for Step {
    fn from(response: Response) -> Self {
        Self::Respond(Box::new(response))
    }
}

impl From<Append> for Step {
    fn from(append: Append) -> Self {
        Self::Append(Box::new(append))
    }
}

/// Something that a caller asks the leader to record.
pub enum Append {
    Cursor(Signed<Cursor>),
    /// With the registry version in which its parent was found to count.
    Checkpoint(Signed<Checkpoint>, RegistryVersion),
    /// Messages that it forwards to their schedulers.
    Repairs(Vec<Repair>),
    /// A change, with the blob that it names.
    Registry(RegistryChange, Option<Bytes>),
    /// With the registry version of its confirmation, and the time of a spawn that its signer owns.
    Policy(
        veract_protocol::policy::PolicyCommand,
        Option<RegistryVersion>,
        Option<veract_protocol::Timestamp>,
    ),
}

/// Each variant has workers of its own, so anonymous proofs delay no upload or membership change.
pub enum Validation {
    Change(Job),
    FraudProof(Job),
}

/// A step that continues once `block` is certified.
pub struct DeferredStep {
    pub block: BlockMetadata,
    pub caller: Caller,
    pub request_size: usize,
    pub step: Step,
}
