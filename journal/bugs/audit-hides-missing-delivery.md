# `audit` passed with a missing delivery, and failed on paced traffic

**Found by** two independent model testers of evidence and verification.

**Symptom.** With all units down, `audit` passed while any key sent policy commands, or the owner had any limit. On a healthy network
that paced 70 MB of bulk traffic, it reported 32 missing deliveries.

**Cause.** Every policy command restarted the timeout of every process, and any rule about an owner excused all its messages for ever.
Pacing is local to each unit, so the audit knew nothing of it.

**Fix.** The audit follows the policy's history, and stops a message's timeout only while a rule holds that message. For rates it uses what
the log shows. Units release an owner's slots in order of time, so the timeout starts at the last delivery of a slot up to the same second, plus the time
that those slots' bytes need at the permitted rate. Later slots never extend it, so a lost message is always reported in the end. Timers follow
the same rule. An audit that could not replay some processes exits with 3.

A model of the rates alone was rejected: the log does not show when other owners were busy, or the size of a checkpoint's upload.

**Tests.** `audit_deadlines.rs` in `crates/verifier`.

**Cost.** The audit applies the registry's records a second time, and keeps 64 bytes for each second in which an owner's traffic was limited, large or late.
