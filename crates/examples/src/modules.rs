//! The modules in `examples/modules`, embedded by name.

use std::fmt;
use std::sync::OnceLock;

use veract_protocol::{Hash, hash_object};

/// A built example.
pub struct ExampleModule {
    /// The `NAME` of `veract spawn example:NAME`.
    pub name: &'static str,
    pub bytes: &'static [u8],
    hash: OnceLock<Hash>,
}

impl ExampleModule {
    pub fn new(name: &'static str, bytes: &'static [u8]) -> Self {
        Self { name, bytes, hash: OnceLock::new() }
    }

    /// The content hash that spawns refer to.
    pub fn hash(&self) -> Hash {
        *self.hash.get_or_init(|| hash_object(self.bytes))
    }
}

impl fmt::Debug for ExampleModule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name)
    }
}

macro_rules! embed_modules {
    ($($constant:ident = $name:literal,)*) => {
        $(
            #[doc = concat!("The module `example:", $name, "`.")]
            pub static $constant: ExampleModule = ExampleModule {
                name: $name,
                bytes: include_bytes!(concat!("../../../examples/modules/", $name, ".wasm")),
                hash: OnceLock::new(),
            };
        )*

        /// Every example.
        pub static EXAMPLE_MODULES: &[&ExampleModule] = &[$(&$constant),*];
    };
}

embed_modules! {
    AUCTION = "auction",
    CHAIN = "chain",
    COUNTER = "counter",
    ESCROW = "escrow",
    KEY_VALUE = "key-value",
    LEDGER = "ledger",
    PRICE_BOT = "price-bot",
    STRESS = "stress",
}

/// Returns the example called `name`.
pub fn find_module(name: &str) -> Option<&'static ExampleModule> {
    EXAMPLE_MODULES.iter().copied().find(|module| module.name == name)
}

/// Like [`find_module`], with an error that lists the examples.
pub fn get_module(name: &str) -> Result<&'static ExampleModule, String> {
    find_module(name).ok_or_else(|| {
        let names = Vec::from_iter(EXAMPLE_MODULES.iter().map(|module| module.name));
        format!("unknown example {name:?}; the examples are {}", names.join(", "))
    })
}

/// Returns the example whose content hash is `hash`.
pub fn find_module_by_hash(hash: Hash) -> Option<&'static ExampleModule> {
    EXAMPLE_MODULES.iter().copied().find(|module| module.hash() == hash)
}
