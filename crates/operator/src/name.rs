//! Who gave an order.

use crate::Error;
use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};
use std::str::FromStr;

/// As much as an operation's record has room for.
const MAX_BYTES: usize = 64;

/// The name that a client gives with its orders. Nothing checks it but the controller's secret.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorName(ArrayString<MAX_BYTES>);

impl OperatorName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for OperatorName {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        let too_long = |_| Error::Invalid(format!("an operator's name may have {MAX_BYTES} bytes at most"));
        ArrayString::from(name).map(Self).map_err(too_long)
    }
}
