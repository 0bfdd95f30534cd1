//! What the enums with stable codes have in common.

/// Implements `ALL`, `to_code` and `to_description` for an enum, from one row per variant.
#[macro_export]
macro_rules! implement_code_table {
    ($name:ident { $($variant:ident, $code:literal, $description:literal;)* }) => {
        impl $name {
            pub const ALL: &'static [Self] = &[$(Self::$variant,)*];

            pub fn to_code(self) -> &'static str {
                match self {
                    $(Self::$variant => $code,)*
                }
            }

            pub fn to_description(self) -> &'static str {
                match self {
                    $(Self::$variant => $description,)*
                }
            }
        }
    };
}
