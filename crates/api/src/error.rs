//! Refusals.

use std::fmt;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    BadRequest,
    Unauthorized,
    /// The target is outside this node's authority.
    Forbidden,
    NotFound,
    OutOfView,
    MethodNotAllowed,
    /// The call is for devices and this is a unit, or the other way round.
    WrongTier,
    /// It contradicts an earlier call, as when an idempotency key comes again with another body.
    Conflict,
    TooLarge,
    CatchingUp,
    /// A bounded queue is full.
    Busy,
    /// The disk refused. A write was not saved.
    Storage,
    /// The disk failed, and a write may or may not have been saved.
    OutcomeUnknown,
    /// An answer or an account would undo what its giver had not seen, or would count for nothing. Nothing was saved.
    Overtaken,
}

impl ErrorCode {
    pub fn http_status(self) -> u16 {
        match self {
            Self::BadRequest => 400,
            Self::Unauthorized => 401,
            Self::Forbidden => 403,
            Self::NotFound | Self::OutOfView => 404,
            Self::MethodNotAllowed => 405,
            Self::WrongTier | Self::Conflict | Self::Overtaken => 409,
            Self::TooLarge => 413,
            Self::OutcomeUnknown => 500,
            Self::CatchingUp | Self::Busy => 503,
            Self::Storage => 507,
        }
    }
}

/// Over HTTP, the value of the key `error`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ApiError {
    pub code: ErrorCode,
    /// Names the cause and the fix.
    pub message: String,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }
}

impl fmt::Display for ApiError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.message)
    }
}

impl std::error::Error for ApiError {}
