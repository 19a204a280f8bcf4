//! Refuses the commands of revoked keys, and keeps a refused command from applying later.
//!
//! A refusal leaves the command's sequence number free, and anyone who saw the command can submit it
//! again. So the control lane's leader takes it only if its signer has gained no permission since it
//! signed. Stored records are not checked again, because earlier releases lack these rules.

use super::{Policy, PolicyAction, PolicyCommand, Scope};
use crate::{PublicKey, RegistryVersion, Result, ensure};

impl Policy {
    /// Checks the rules for `command` that apply only before it is stored.
    pub fn check_new_command(
        &self,
        command: &PolicyCommand,
        confirmed_version: Option<RegistryVersion>,
    ) -> Result<()> {
        let signer = command.signer;
        ensure!(!self.is_revoked(&signer), Unauthorized, "{}", self.describe_revoked_key(signer));
        self.check_new_transfer(command.action)?;
        self.check_permission_version(command, confirmed_version)
    }

    /// Refuses `command` if the administrator may have lifted a refusal of it since its signer's last
    /// command, and since the `confirmed_version` of any [`super::PolicyConfirmation`].
    pub fn check_permission_version(
        &self,
        command: &PolicyCommand,
        confirmed_version: Option<RegistryVersion>,
    ) -> Result<()> {
        let signer = self.find_owner(&command.signer);
        let signed_version =
            signer.map(|policy| policy.last_command_version).max(confirmed_version);
        let resumes_process = matches!(command.action, PolicyAction::Resume(Scope::Process(_)));
        let recipient = match command.action {
            PolicyAction::TransferOwnerV2 { new, .. } => self.find_owner(&new),
            _ => None,
        };
        let version = (signer.map_or(0, |policy| policy.permission_version))
            .max(recipient.map_or(0, |policy| policy.permission_version))
            .max(self.permission_version)
            .max(if resumes_process { self.resumption_version } else { 0 });
        ensure!(
            version <= signed_version.unwrap_or(0),
            Unauthorized,
            "the permissions of key {} may have changed at registry version {version}, so its \
             command needs a confirmation for that version or a later one",
            command.signer
        );
        Ok(())
    }

    pub(super) fn check_unreplaced(&self, key: PublicKey) -> Result<()> {
        let is_replaced = self.find_successor(&key).is_some() && key != self.administrator;
        ensure!(!is_replaced, Unauthorized, "{}", self.describe_revoked_key(key));
        Ok(())
    }

    pub(super) fn describe_revoked_key(&self, key: PublicKey) -> String {
        match self.find_successor(&key) {
            Some(holder) => {
                format!("key {key} was replaced, and its rights belong to key {holder}")
            }
            None => format!(
                "key {key} is not admitted, because it was revoked or replaced as the \
                 administrator's; the administrator can run `veract policy admit {key}`"
            ),
        }
    }

    /// It precedes the `action`.
    pub(super) fn record_administrator_action(
        &mut self,
        version: RegistryVersion,
        action: PolicyAction,
    ) {
        match action {
            PolicyAction::SetAdmitted(key, _) | PolicyAction::Resume(Scope::Owner(key)) => {
                self.record_permission_change(version, self.get_holder(&key))
            }
            PolicyAction::Resume(Scope::Process(_)) => self.resumption_version = version,
            PolicyAction::SetClosed(false) if self.is_closed => self.permission_version = version,
            _ => {}
        }
    }

    pub(super) fn record_permission_change(&mut self, version: RegistryVersion, key: PublicKey) {
        self.update_owner(key, |policy| policy.permission_version = version)
    }
}
