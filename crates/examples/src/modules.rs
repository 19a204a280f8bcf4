//! The modules in `examples/modules`, embedded by name.

use std::fmt;
use std::sync::{LazyLock, OnceLock};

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

/// The builds of earlier releases. Their processes run for ever, and the current builds still decode
/// their messages.
const RELEASED_HASHES: &[(&str, &str)] = &[
    ("auction", "81d18da302e35aaf1033bb75a16dde6083d547a858898aedf3f80f050601f620"),
    ("chain", "b7842dac5b844229a4c8e5d589efe4537b43df97e958ceb7814a318bfcf6088e"),
    ("counter", "50fe2d3d862d8ce81217fab8104902bb8f4977410fa3bbc6109712f63dedb005"),
    ("escrow", "dc8e4f4ffde62fa2980268fe9f90582276f88d399dacb11ac71eb6c20a05d54e"),
    ("price-bot", "d409d0518819a8c5e2dbab175ab6042a297539ede1bd17de1834e42eb4e9ade6"),
    ("stress", "8b65673593e67ff89ef62fbb8c0f88efb6a88948d02446c5a2a07c9a9767ff0e"),
    ("auction", "4c8035fa1a69aef6f5c9ad36cc10e4a1b0b63a7d8d26fb7508bec6d42a2410c4"),
    ("chain", "4899a1e71c8b3b28cad23e88971a75146f53d16a9b4eb769ce05f1f864f0adee"),
    ("counter", "50dc26b1d8d982422a605eb18901136de7cf45230fffe173c8e0a8549718db4d"),
    ("escrow", "ebf2489471b3ade5b5f5faecdee7f9437975f6889f34c2fe15daca0e14d36b0b"),
    ("key-value", "6c5309ea69db1c7bfc52319f7977297703546ff5159d0d3d21d6d0601b3198b1"),
    ("ledger", "196892669eb6de6b6b5964a7868fe7893ca2e32a02e0ed0596e35fad107c9362"),
    ("price-bot", "0d4a7ea10e391203b149ae1e8703ff4ece876654d5eb4b14d31fc0b9f4e24f01"),
    ("stress", "80b4df0de5d7fe38116e827ea184c5121c4feeeed91714fb3bc9cb4d6036797f"),
    ("auction", "68bec9db8c681dd6fe15997ce8b5b5988edf9dd222836652b13c00a44d603b1e"),
    ("chain", "25ec6e6063ac27eb38a06644f2cd3b686057f3e38d7618579b5b12e57a755534"),
    ("counter", "3bb2898f25e9f7163997bfa1da5d16ccf470966897fdccd87899c9b1c536da1f"),
    ("escrow", "ac3fef8da4ff52a9aa4f7e3882ee17a93c6ca6dda2526c64bf74de409dbe926e"),
    ("ledger", "513c1da0a728dc9ca3103eae3ba71eaa16d0a101715b2f32c468a3d4ca3a29c6"),
    ("price-bot", "4d06147ca6d67e27cafb2f168f0bda55ca510094641bf1e10867f2f7ff402aae"),
    ("stress", "d318048e34b7d5ac83070c91df4d9f6453c308c383c63e6bc6e4b08847659865"),
    ("auction", "27d4792a6264bd9f5a6f86d5336cc9c52bf176d47464bc5844ce2af811bf47c3"),
    ("ledger", "aef29c98a1d6d64cdb76ee7b88a050d19593e38ca701df8859f53ad47c4b973e"),
    ("auction", "e69719bff69a54707592ca212c95cf8b2e8596d2b1e421f26a718a9c45b1f9f6"),
    ("chain", "553ec841746694374659908564e87851832f3ff9c04446e7e351923a85980811"),
    ("counter", "0e7b8a2603066bc0c4ae9abb1f5436258a24179ad25c186d44f2b1a5f6435694"),
    ("escrow", "4c1f61438b8349d952823d8474cdc569f6107ce6f14edb32c4f4cc312da2995c"),
    ("ledger", "1c84a1b8e30a3e587a5898520c3ab44bfdb45f0dbfbf19c70b3a2fdea3b796b5"),
    ("price-bot", "61648fb97de75a3c49e0b9eb8e01e1ac83386ef10fb39d85680113cfff4c4495"),
    ("stress", "f23cf6cb7320fde2eebf173ef8d901ed221b5932edbe9d0feff2cb92d7166ef5"),
];

/// Iterates over the content hash of every current and released build, with its example.
pub fn list_known_builds() -> impl Iterator<Item = (Hash, &'static ExampleModule)> {
    let released = RELEASED_HASHES
        .iter()
        .filter_map(|(name, hash)| Some((hash.parse().ok()?, find_module(name)?)));
    EXAMPLE_MODULES.iter().map(|module| (module.hash(), *module)).chain(released)
}

/// Returns the example of which `hash` is a current or released build.
pub fn find_module_by_hash(hash: Hash) -> Option<&'static ExampleModule> {
    static BUILDS: LazyLock<Vec<(Hash, &ExampleModule)>> =
        LazyLock::new(|| list_known_builds().collect());
    BUILDS.iter().find_map(|&(known, module)| (known == hash).then_some(module))
}
