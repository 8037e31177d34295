//! The size of an even tree, such as `2x2x5x10`.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::SettingError;

/// Divisions, strike teams in each, crews in each, devices in each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Shape([u32; 4]);

impl Shape {
    pub const DEVICES_MAX: u64 = 1_000_000;

    pub fn fan_outs(self) -> [u32; 4] {
        self.0
    }
}

impl FromStr for Shape {
    type Err = SettingError;

    fn from_str(text: &str) -> Result<Self, SettingError> {
        let parts: Option<Vec<u32>> =
            text.split(['x', 'X']).map(|n| n.trim().parse().ok().filter(|&n| n > 0)).collect();
        let fan_outs: [u32; 4] = parts.and_then(|parts| parts.try_into().ok()).ok_or_else(|| {
            SettingError(format!(
                "shape {text:?} must be four numbers above zero, such as 2x2x5x10: \
                 divisions, strike teams in each, crews in each, devices in each"
            ))
        })?;
        if fan_outs.iter().fold(1u64, |product, &n| product.saturating_mul(n.into())) > Self::DEVICES_MAX {
            return Err(SettingError(format!("shape {text} has more than {} devices", Self::DEVICES_MAX)));
        }
        Ok(Self(fan_outs))
    }
}

impl TryFrom<String> for Shape {
    type Error = SettingError;

    fn try_from(text: String) -> Result<Self, SettingError> {
        text.parse()
    }
}

impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [divisions, strikes, crews, devices] = self.0;
        write!(f, "{divisions}x{strikes}x{crews}x{devices}")
    }
}

impl From<Shape> for String {
    fn from(shape: Shape) -> Self {
        shape.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bad_shapes_are_refused() {
        for shape in ["2x2x5", "0x1x1x1", "axbxcxd", "9999x9999x9999x9999"] {
            assert!(shape.parse::<Shape>().unwrap_err().0.contains(shape));
        }
    }
}
