//! More load than the storage tier can commit.
