//! Balances that survive failed transfers, timeouts and upgrades. The key that spawns a ledger is
//! its operator, and sends every command but `deposit`.
//!
//! | Command | Effect |
//! | --- | --- |
//! | `mint ACCOUNT AMOUNT` | Opens the account if necessary, and issues funds. |
//! | `trust LEDGER` | Accepts deposits from that process. |
//! | `transfer ACCOUNT AMOUNT LEDGER TARGET_ACCOUNT TIMEOUT_US` | Sends a `deposit`, and refunds it if that fails. |
//! | `deposit ACCOUNT AMOUNT` | Credits an open account. Only a trusted ledger may send it. |
//! | `lock ACCOUNT AMOUNT DELAY_US` | Withholds the amount for that time. |
//!
//! A query for an account outputs its balance. The empty query outputs the totals as JSON.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Cursor, Write};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use veract_guest::{
    Context, Lossless, Process, ProcessId, PublicKey, Reply, Result, StateReader, StateWriter,
    bail, ensure, export_process,
};

/// The totals with the largest numbers have 231 bytes.
const MAX_ANSWER_BYTES: usize = 256;

/// Amounts are `u64` and sums `u128`, so no credit overflows.
#[derive(Serialize, Deserialize, Lossless)]
struct Ledger {
    operator: PublicKey,
    trusted: BTreeSet<ProcessId>,
    balances: BTreeMap<String, u128>,
    totals: Totals,
}

#[derive(Default, Serialize, Deserialize, Lossless)]
struct Totals {
    /// Transfers without a reply.
    in_flight: u128,
    locked: u128,
    timeout_count: u64,
    late_reply_count: u64,
}

impl Process for Ledger {
    fn init(context: &Context, _payload: &[u8]) -> Result<Self> {
        let (trusted, balances, totals) = Default::default();
        Ok(Self { operator: context.sender.require_key()?, trusted, balances, totals })
    }

    fn handle_message(&mut self, context: &Context, payload: &[u8]) -> Result {
        let words: Vec<_> = str::from_utf8(payload)?.split_whitespace().collect();
        if let ["deposit", account, amount] = words[..] {
            let sender = context.sender.require_process()?;
            ensure!(self.trusted.contains(&sender), "ledger {sender} is not trusted");
            return self.credit_account(context, account, parse_amount(amount)?);
        }
        ensure!(context.sender.require_key()? == self.operator, "the sender is not the operator");
        match words[..] {
            ["mint", account, amount] => {
                self.balances.entry(account.to_owned()).or_default();
                self.credit_account(context, account, parse_amount(amount)?)?;
            }
            ["trust", ledger] => _ = self.trusted.insert(ledger.parse()?),
            ["transfer", account, amount, ledger, target_account, timeout_us] => {
                let amount = self.debit_account(context, account, amount)?;
                self.totals.in_flight += amount;
                let (deposit, refund) =
                    (format!("deposit {target_account} {amount}"), format!("{account} {amount}"));
                context.send_request(
                    ledger.parse::<ProcessId>()?,
                    deposit,
                    refund,
                    timeout_us.parse()?,
                );
            }
            ["lock", account, amount, delay_us] => {
                let amount = self.debit_account(context, account, amount)?;
                self.totals.locked += amount;
                context.start_timer(
                    Duration::from_micros(delay_us.parse()?),
                    format!("{account} {amount}"),
                );
            }
            _ => bail!("expected mint, trust, transfer or lock, with its arguments"),
        }
        Ok(())
    }

    fn handle_reply(&mut self, context: &Context, reply: Reply) -> Result {
        self.totals.in_flight -= parse_refund(reply.attachment)?.1;
        self.totals.late_reply_count += u64::from(reply.is_late);
        match reply.failure {
            Some(_) => self.refund_account(context, reply.attachment),
            None => Ok(()),
        }
    }

    /// The deposit may still succeed, so only its reply decides about a refund.
    fn handle_timeout(&mut self, context: &Context, attachment: &[u8]) -> Result {
        self.totals.timeout_count += 1;
        context.emit_event("delayed", attachment);
        Ok(())
    }

    fn handle_timer_message(&mut self, context: &Context, payload: &[u8]) -> Result {
        self.totals.locked -= parse_refund(payload)?.1;
        self.refund_account(context, payload)
    }

    fn handle_query(&self, context: &Context, payload: &[u8]) -> Result {
        let Totals { in_flight, locked, timeout_count, late_reply_count } = self.totals;
        // The memory may be full, so the answer is formatted on the stack.
        let mut answer = Cursor::new([0; MAX_ANSWER_BYTES]);
        match str::from_utf8(payload)? {
            "" => write!(
                answer,
                r#"{{"available":{},"in_flight":{in_flight},"locked":{locked},"timeout_count":{timeout_count},"late_reply_count":{late_reply_count}}}"#,
                self.balances.values().sum::<u128>()
            )?,
            account => {
                write!(answer, "{}", self.balances.get(account).ok_or("the account is not open")?)?
            }
        }
        context.write_output(&answer.get_ref()[..answer.position() as usize]);
        Ok(())
    }

    fn export_state(&self, writer: &mut StateWriter) -> Result {
        writer.write_value(self)
    }

    fn migrate(_context: &Context, reader: &mut StateReader, _payload: &[u8]) -> Result<Self> {
        // Every earlier build of this example exports its whole state.
        reader.accept_unmarked_export();
        reader.read_value()
    }
}

impl Ledger {
    fn find_balance(&mut self, account: &str) -> Result<&mut u128> {
        self.balances
            .get_mut(account)
            .ok_or_else(|| format_args!("account {account:.64} is not open").into())
    }

    fn credit_account(&mut self, context: &Context, account: &str, amount: u128) -> Result {
        *self.find_balance(account)? += amount;
        context.emit_event("credit", format!("{account} {amount}"));
        Ok(())
    }

    /// Credits `refund`, which is `ACCOUNT AMOUNT`. It allocates nothing, since the memory may be full.
    fn refund_account(&mut self, context: &Context, refund: &[u8]) -> Result {
        let (account, amount) = parse_refund(refund)?;
        *self.find_balance(account)? += amount;
        context.emit_event("credit", refund);
        Ok(())
    }

    /// Returns the parsed `amount`.
    fn debit_account(&mut self, context: &Context, account: &str, amount: &str) -> Result<u128> {
        let (balance, amount) = (self.find_balance(account)?, parse_amount(amount)?);
        ensure!(amount <= *balance, "amount {amount} exceeds balance {balance}");
        *balance -= amount;
        context.emit_event("debit", format!("{account} {amount}"));
        Ok(amount)
    }
}

fn parse_amount(text: &str) -> Result<u128> {
    Ok(text.parse::<u64>()?.into())
}

/// Parses `ACCOUNT AMOUNT`.
fn parse_refund(bytes: &[u8]) -> Result<(&str, u128)> {
    let (account, amount) =
        str::from_utf8(bytes)?.split_once(' ').ok_or("expected ACCOUNT AMOUNT")?;
    Ok((account, parse_amount(amount)?))
}

export_process!(Ledger);
