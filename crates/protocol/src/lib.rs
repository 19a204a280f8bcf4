//! Types, canonical encoding, signatures, proofs and admission rules.
