//! The input formats and fixtures that the fuzz targets share with the corpus generator.

pub mod frames;
pub mod proofs;
