//! Changing an executor's addresses, and moving it to another machine.
//!
//! Each certificate has a DNS name of its machine alone. In a bot's `ca.pem`, a name constraint keeps the authority from
//! vouching for the names of replaced machines, and TLS clients enforce that.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::ClusterDirectory;
use crate::certificates::{CertificateAuthority, format_machine_name};
use crate::client_config::parse_api_host;
use crate::client_files::{replace_client_authority, update_client_endpoints};
use crate::document::{Member, MemberAddresses};
use crate::error::{ConfigError, WithPath};
use crate::executor_config::ExecutorConfig;
use crate::executor_file::ExecutorFile;
use crate::files::{read_text, write_text};
use crate::initialize::ExecutorPlan;
use crate::ledger::LedgerConfig;
use crate::machine::Machine;
use crate::machine_secrets::{MachineSecrets, renew_api_certificate};
use crate::signed_document::SignedDocument;

fn describe_replacement(new_member: &Member, requested: &Machine) -> String {
    format!("# {}\n{}", new_member.get_machine_name(), toml::to_string(requested).expect("a machine is a table"))
}

impl ClusterDirectory {
    /// Gives executor `name` a new address, peer key and certificate, so that peers and bots no longer accept the old machine.
    /// `[api_tls]`, and the region and any port that `machine` omits, stay as they were, and at the old address everything that it omits.
    /// No data directory is formatted: the executor starts empty and copies from its peers.
    pub fn replace_machine(&mut self, name: &str, machine: &Machine) -> Result<(), ConfigError> {
        let (config, secrets) = self.plan_replacement(name, machine)?;
        let (authority, document) = (self.load_authority()?, Arc::clone(&config.document));
        self.set_machine_entries(std::slice::from_ref(&config))?;
        self.save_retired_fee_payers()?;
        self.revoke_machine(&authority, self.configs[self.find_executor(name)?].get_own_member())?;
        self.remove_previous_endpoints(name)?;
        secrets.save(&config, &authority)?;
        self.save_moved_config(config)?;
        write_text(&self.layout.get_replacement_path(name), &describe_replacement(&secrets.member, machine))?;
        self.save_document(document)
    }

    /// Fails if [`Self::replace_machine`] would reject its arguments. Writes nothing.
    pub fn check_replacement(&self, name: &str, machine: &Machine) -> Result<(), ConfigError> {
        self.plan_replacement(name, machine).map(drop)
    }

    fn plan_replacement(&self, name: &str, machine: &Machine) -> Result<(ExecutorConfig, MachineSecrets), ConfigError> {
        let index = self.find_executor(name)?;
        let (previous, present) = (&self.configs[index], self.configs[index].describe_machine());
        let has_moved = machine.address != present.address;
        let machine = Machine {
            listen_address: machine.listen_address.or(present.listen_address.filter(|_| !has_moved)),
            api_host: machine.api_host.clone().or(present.api_host.filter(|_| !has_moved)),
            api_port: machine.api_port.or(present.api_port),
            peer_port: machine.peer_port.or(present.peer_port),
            catch_up_port: machine.catch_up_port.or(present.catch_up_port),
            loopback_tls: machine.loopback_tls || previous.api_tls.is_some(),
            ..machine.clone()
        };
        machine.validate()?;
        self.check_node_change(index, has_moved, &machine)?;
        let (mut file, addresses) = self.plan_addresses(index, &machine);
        if let LedgerConfig::Solana(solana) = &mut file.ledger {
            // A second node that only this executor uses belongs to the old machine too, and one own node decides a landing.
            solana.own_fallback_rpc_url.take_if(|url| has_moved && self.count_node_users(url) == 1);
        }
        machine.update_ledger(&mut file.ledger)?;
        let authority = self.load_authority()?;
        let secrets = MachineSecrets::generate(&authority, name, addresses)?;
        let mut content = self.copy_content();
        let member = content.iter_members_mut().nth(index).expect("each configuration has a member");
        member.clone_from(&secrets.member);
        if let Some(region) = &machine.region {
            let group = content.groups.iter_mut().find(|group| group.name == previous.ownership.group);
            let topology = &mut group.expect("each configuration has a group").topology;
            *topology = topology.move_executor(previous.get_own_index(), region)?;
            // The simulated ledger can have an entry point in each region.
            let neighbor = self.configs.iter().find(|config| config.get_region_name(config.get_own_index()) == region);
            if let Some(ledger @ LedgerConfig::Simulated(_)) = neighbor.map(|config| &config.ledger)
                && previous.get_region_name(previous.get_own_index()) != region
            {
                file.ledger = ledger.clone();
            }
        }
        let document = self.sign_successor(content, &[])?;
        let config = self.create_config(index, file, &document)?;
        if [&machine.solana_rpc_url, &machine.solana_fallback_rpc_url, &machine.solana_geyser_url]
            .into_iter()
            .any(Option::is_some)
        {
            let mut configs = self.configs.clone();
            configs[index] = config.clone();
            config.check_own_nodes(&configs)?;
        }
        Ok((config, secrets))
    }

    /// Returns the index of `name` in [`Self::get_configs`].
    pub fn find_executor(&self, name: &str) -> Result<usize, ConfigError> {
        self.configs.iter().position(|config| config.name == name).ok_or_else(|| {
            let names = Vec::from_iter(self.configs.iter().map(|config| &config.name));
            ConfigError::from_value("executor", name, format_args!("expected one of {names:?}"))
        })
    }

    /// Returns whether the document has the result of this very [`Self::replace_machine`], and no
    /// [`Self::end_replacement`] has followed. The new machine may already run with its keys.
    pub fn is_replacing(&self, name: &str, machine: &Machine) -> Result<bool, ConfigError> {
        let expected = describe_replacement(self.configs[self.find_executor(name)?].get_own_member(), machine);
        let path = self.layout.get_replacement_path(name);
        Ok(path.exists() && read_text(&path)? == expected)
    }

    pub fn end_replacement(&self, name: &str) -> Result<(), ConfigError> {
        let path = self.layout.get_replacement_path(name);
        if path.exists() { std::fs::remove_file(&path).with_path(&path) } else { Ok(()) }
    }

    /// Gives a cluster on one machine the ports, routes and ledgers of `plans`, which are in the order of
    /// [`Self::get_configs`]. `update_file` makes any other change.
    pub fn set_local_addresses(
        &mut self,
        plans: &[ExecutorPlan],
        update_file: impl Fn(usize, &mut ExecutorFile),
    ) -> Result<(), ConfigError> {
        let mut content = self.copy_content();
        for (index, member) in content.iter_members_mut().enumerate() {
            member.set_addresses(plans[index].get_member_addresses(self.configs[index].get_own_index()));
        }
        let has_changed = content.groups != self.get_document().groups;
        let document = if has_changed { self.sign_successor(content, &[])? } else { Arc::clone(self.get_document()) };
        let create_config = |(index, plan): (usize, &ExecutorPlan)| {
            let first_index = index - self.configs[index].get_own_index();
            let routes = plan.list_routes(&plans[first_index..][..self.configs[index].executors.len()]);
            let mut file = ExecutorFile { listen: plan.listen, routes, ..self.configs[index].file.clone() };
            update_file(index, &mut file);
            self.create_config(index, file, &document)
        };
        let configs = plans.iter().enumerate().map(create_config).collect::<Result<Vec<_>, _>>()?;
        if has_changed {
            self.set_machine_entries(&configs)?;
        }
        configs.into_iter().try_for_each(|config| self.save_moved_config(config))?;
        self.save_document(document)
    }

    /// Returns the file and the addresses of executor `index` on `machine`. Where `machine` agrees with the present ones,
    /// they stay, although they may have details that a [`Machine`] cannot express.
    pub(super) fn plan_addresses(&self, index: usize, machine: &Machine) -> (ExecutorFile, MemberAddresses) {
        let (config, present) = (&self.configs[index], self.configs[index].describe_machine());
        let mut file = config.file.clone();
        let addresses = machine.get_member_addresses();
        let has_same_addresses = addresses == present.get_member_addresses();
        if !has_same_addresses || machine.listen_address.is_some_and(|address| address != file.listen.peer.ip()) {
            file.listen = machine.get_listen_addresses();
        }
        if has_same_addresses {
            let member = self.get_document().iter_members().nth(index).expect("each configuration has a member");
            return (file, member.get_addresses());
        }
        file.api_tls = addresses.api_url.starts_with("https:").then(|| file.api_tls.take().unwrap_or_default());
        (file, addresses)
    }

    pub(super) fn create_config(
        &self,
        index: usize,
        file: ExecutorFile,
        document: &Arc<SignedDocument>,
    ) -> Result<ExecutorConfig, ConfigError> {
        file.validate()?;
        ExecutorConfig::new(file, Arc::clone(document), self.configs[index].base_directory.clone())
    }

    /// Writes the files that follow from the addresses of `config`, whose document is not saved yet.
    pub(super) fn save_moved_config(&mut self, config: ExecutorConfig) -> Result<(), ConfigError> {
        let index = self.configs.iter().position(|own| own.name == config.name).expect("a name never changes");
        let api_url = &config.get_own_member().api_url;
        let old_api_url = &self.configs[index].get_own_member().api_url;
        if api_url != old_api_url {
            update_client_endpoints(&self.layout, &config.name, api_url)?;
        }
        let has_same_host = parse_api_host("api_url", api_url)? == parse_api_host("api_url", old_api_url)?;
        if !has_same_host || config.api_tls != self.configs[index].api_tls {
            renew_api_certificate(&config, &self.load_authority()?)?;
        }
        if config.file != self.configs[index].file {
            config.save(&self.layout.get_executor_config_path(&config.name))?;
        }
        self.configs[index].file = config.file;
        Ok(())
    }

    /// Returns the content of a new bot's `ca.pem`.
    pub(super) fn read_client_ca_pem(&self) -> Result<String, ConfigError> {
        let path = self.layout.get_client_ca_path();
        read_text(&if path.exists() { path } else { self.layout.get_ca_certificate_path() })
    }

    pub(super) fn read_replaced_machine_names(&self) -> Result<BTreeSet<String>, ConfigError> {
        let path = self.layout.get_replaced_machines_path();
        let text = if path.exists() { read_text(&path)? } else { String::new() };
        Ok(text.lines().map(str::to_owned).collect())
    }

    pub(super) fn revoke_machine(&self, authority: &CertificateAuthority, member: &Member) -> Result<(), ConfigError> {
        let (path, mut names) = (self.layout.get_replaced_machines_path(), self.read_replaced_machine_names()?);
        names.insert(format_machine_name(member.peer_public_key));
        write_text(&path, &String::from_iter(names.iter().map(|name| format!("{name}\n"))))?;
        let ca_pem = authority.create_constrained_pem(&names)?;
        write_text(&self.layout.get_client_ca_path(), &ca_pem)?;
        replace_client_authority(&self.layout, &ca_pem, &ca_pem)
    }

    /// Returns the number of executors that have `url` as an own Solana node.
    fn count_node_users(&self, url: &str) -> usize {
        let is_user = |config: &&ExecutorConfig| {
            matches!(&config.ledger, LedgerConfig::Solana(solana)
                if solana.rpc_url == url || solana.own_fallback_rpc_url.as_deref() == Some(url))
        };
        self.configs.iter().filter(is_user).count()
    }

    /// A Solana node that only this executor uses belongs to the old machine, so a move must name the new one's.
    fn check_node_change(&self, index: usize, has_moved: bool, machine: &Machine) -> Result<(), ConfigError> {
        let list_urls = |config: &ExecutorConfig| match &config.ledger {
            LedgerConfig::Solana(solana) => [Some(solana.rpc_url.clone()), solana.geyser_url.clone()],
            LedgerConfig::Simulated(_) => [None, None],
        };
        let (own, own_urls) = (&self.configs[index], list_urls(&self.configs[index]));
        let new_urls = [("node", "rpc", &machine.solana_rpc_url), ("stream", "geyser", &machine.solana_geyser_url)];
        for (url_index, (kind, option, new_url)) in new_urls.into_iter().enumerate() {
            let users = self.configs.iter().filter(|config| list_urls(config)[url_index] == own_urls[url_index]);
            if has_moved && own_urls[url_index].is_some() && users.count() == 1 && new_url.is_none() {
                return Err(ConfigError::from_message(format_args!(
                    "{} has a Solana {kind} of its own; name the new one with --solana-{option}-url",
                    own.name
                )));
            }
        }
        Ok(())
    }
}
