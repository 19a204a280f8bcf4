//! The implementations of the market.

use std::sync::LazyLock;

use veract_examples::ExampleModule;
use veract_examples::market::MODULES;
use veract_javascript::{Program, build_module};

macro_rules! embed_source {
    ($($path:literal),*) => {
        [$(($path, include_str!(concat!("../../../sdk/javascript-guest/examples/market/", $path)))),*]
    };
}

const SHARED_FILES: [(&str, &str); 1] = embed_source!("messages.ts");
/// In the order of [`MODULES`].
const ENTRY_FILES: [(&str, &str); 3] = embed_source!("auction.ts", "escrow.ts", "price-bot.ts");

static TYPESCRIPT_MODULES: LazyLock<[ExampleModule; 3]> = LazyLock::new(|| {
    ENTRY_FILES.map(|(path, text)| {
        let mut program = Program::from_text(path, text);
        program.files.extend(SHARED_FILES.map(|(path, text)| (path.to_owned(), text.to_owned())));
        ExampleModule::new(path, build_module(&program).expect("the example builds").leak())
    })
});

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Language {
    Rust,
    Typescript,
}

impl Language {
    pub(crate) fn get_market_modules(self) -> [&'static ExampleModule; 3] {
        match self {
            Self::Rust => MODULES,
            Self::Typescript => TYPESCRIPT_MODULES.each_ref(),
        }
    }
}
