//! Where a page or subscription starts.

use axum::http::{HeaderMap, StatusCode};
use veract_client::{Client, Cursor};
use veract_protocol::{ProcessId, Slot};

use crate::error::{ApiError, ApiResult};

#[derive(Clone, Copy)]
pub(super) struct Start {
    pub slot: Slot,
    /// The position before `slot`, if the caller named its history.
    pub cursor: Option<Cursor>,
}

impl Start {
    pub fn from_parameters(from: Option<Slot>, after: Option<Cursor>) -> ApiResult<Self> {
        match (from, after) {
            (Some(_), Some(_)) => {
                Err(ApiError::new(StatusCode::BAD_REQUEST, "pass either from or after, not both"))
            }
            (_, Some(cursor)) => Ok(Self { slot: cursor.slot + 1, cursor: after }),
            (from, None) => Ok(Self { slot: from.unwrap_or(1), cursor: None }),
        }
    }

    /// Returns the start after a reconnecting subscriber's last event: a cursor, or only a slot.
    pub fn from_last_event_id(headers: &HeaderMap) -> ApiResult<Option<Self>> {
        let Some(id) = headers.get("last-event-id").filter(|id| !id.is_empty()) else {
            return Ok(None);
        };
        let id = id.to_str().unwrap_or_default();
        if let Some(slot) = id.parse::<Slot>().ok().and_then(|slot| slot.checked_add(1)) {
            return Ok(Some(Self { slot, cursor: None }));
        }
        let cursor = id.parse().map_err(|error| {
            ApiError::new(StatusCode::BAD_REQUEST, format!("Last-Event-ID: {error}"))
        })?;
        Self::from_parameters(None, Some(cursor)).map(Some)
    }

    /// Whether the caller has consumed `end_slot`, so that the rest of its range is empty.
    pub fn is_after(self, end_slot: Option<Slot>) -> bool {
        self.cursor.is_some_and(|cursor| Some(cursor.slot) == end_slot)
    }

    /// Refuses a cursor that the log of `process` does not contain.
    pub async fn check_cursor(self, client: &Client, process: ProcessId) -> ApiResult<()> {
        let Some(cursor) = self.cursor else { return Ok(()) };
        Ok(client.check_cursor(process, cursor).await?)
    }
}
