//! Writes the new files of a cluster: a new authority, certificates and peer keys, the cluster document and the record payer.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Component, Path};

use anyhow::{Context, Result, ensure};
use quorate_config::{
    ClusterDraft, ClusterLayout, ExecutorConfig, IdentityFiles, KeyAlgorithm, Keypair, Route, TlsFiles, TokenRecord,
    TokenSet, is_executor_certificate, read_text, replace_client_authority,
};
use quorate_transaction::Limits;
use toml::Value;

use super::old_files::{OldExecutor, OldMember, read_executor};

/// Reads `source`, and writes only below `target`. Returns what differed between the executors.
pub fn convert_files(source: &ClusterLayout, target: &ClusterLayout, undone: &ClusterLayout) -> Result<Vec<String>> {
    let record_payer = load_or_generate_record_payer(undone)?;
    let read_path = |path: &Path| read_executor(path, record_payer.get_public_key());
    let topology = read_path(&source.list_executor_config_paths()[0])?.shared.topology;
    let paths = topology.get_executor_names().iter().map(|name| source.get_executor_config_path(name));
    let executors = paths.map(|path| read_path(&path)).collect::<Result<Vec<_>>>()?;
    check_agreement(&executors, topology.get_executor_names())?;
    let mut notes = Vec::new();
    let limits = merge_limits(&executors, &mut notes)?;
    let mut tokens = merge_tokens(&executors, &mut notes);
    // Some releases accepted the limits of a token that no longer existed.
    let unknown_names =
        Vec::from_iter(limits.tokens.keys().filter(|name| !tokens.list_names().contains(name.as_str())));
    tokens.revoked_names.extend(unknown_names.into_iter().cloned());

    for entry in ClusterLayout::CONFIGURATION_ENTRIES.into_iter().filter(|entry| source.root.join(entry).is_dir()) {
        copy_directory(&source.root.join(entry), &target.root.join(entry))?;
    }
    remove_old_authorities(target)?;
    let members = Vec::from_iter(executors.iter().enumerate().map(|(index, own)| own.shared.executors[index].clone()));
    let addresses = members.iter().map(OldMember::get_addresses).collect();
    let mut files = Vec::new();
    for OldExecutor { mut file, shared, .. } in executors {
        let directory = target.get_executor_config_path(&file.name).with_file_name("");
        let is_issued = |files: &TlsFiles| {
            let path = source.get_executor_config_path(&file.name).with_file_name("").join(&files.certificate_file);
            Ok::<_, anyhow::Error>(path.exists() && is_executor_certificate(&path, &source.get_ca_certificate_path())?)
        };
        let mut obsolete_files = vec![shared.tokens_file];
        if let Some(files) = file.api_tls.clone()
            && is_issued(&files)?
        {
            let default_files = file.api_tls.insert(TlsFiles::default());
            obsolete_files.extend([files.certificate_file, files.key_file, default_files.certificate_file.clone()]);
        }
        let identity = std::mem::take(&mut file.identity);
        let IdentityFiles { peer_key_file, ca_file, certificate_file, key_file } = identity;
        obsolete_files.extend([peer_key_file, ca_file, certificate_file, key_file]);
        obsolete_files.iter().try_for_each(|file| remove_file_below(&directory, file))?;
        for (member, own) in shared.executors.iter().zip(&members) {
            let actual = [member.peer_address, member.catch_up_address];
            file.routes.extend(Route::list_between([own.peer_address, own.catch_up_address], actual));
        }
        record_payer.save(&directory.join(&file.record_payer.key_file))?;
        files.push(file);
    }
    let cluster =
        ClusterDraft { files, addresses, topologies: vec![topology], limits, tokens, watch_rules: Vec::new() }
            .sign(target)?;
    cluster.save(target)?;
    replace_client_authority(target, &read_text(&source.get_ca_certificate_path())?, &cluster.ca_pem)?;
    Ok(notes)
}

fn load_or_generate_record_payer(undone: &ClusterLayout) -> Result<Keypair> {
    let Some(path) = undone.list_executor_config_paths().pop() else {
        return Ok(Keypair::generate(KeyAlgorithm::Ed25519));
    };
    let config = ExecutorConfig::load(&path)?;
    Ok(Keypair::load(KeyAlgorithm::Ed25519, &config.base_directory.join(&config.record_payer.key_file))?)
}

/// Fails unless the files describe one cluster with the same machines.
fn check_agreement(executors: &[OldExecutor], names: &[String]) -> Result<()> {
    let list_members = |own: &OldExecutor| {
        Vec::from_iter(own.shared.executors.iter().map(|member| (member.name.clone(), member.peer_public_key)))
    };
    let (first, first_members) = (&executors[0], list_members(&executors[0]));
    ensure!(
        first_members.iter().map(|(name, _)| name).eq(names),
        "the [[executor]] tables of {} differ from {names:?}",
        names[0]
    );
    for (own, name) in executors.iter().zip(names) {
        let (actual, expected) = ((own.file.cluster_id, &own.file.name), (first.file.cluster_id, name));
        ensure!(
            actual == expected,
            "executors/{name} holds {} of cluster {}; expected cluster {}",
            actual.1,
            actual.0,
            expected.0
        );
        ensure!(
            list_members(own) == first_members,
            "{name} and {} have different peer keys; complete `quorate replace` with the earlier release first",
            names[0]
        );
    }
    Ok(())
}

fn merge_limits(executors: &[OldExecutor], notes: &mut Vec<String>) -> Result<Limits> {
    let first = executors[0].shared.limits.clone();
    let mut strictest = executors.iter().fold(first, |limits, own| limits.intersect(&own.shared.limits));
    // The intersection writes out what a token inherits, which would keep a later change of `[limits]` from that token.
    let own_tables = executors.iter().map(|own| Value::try_from(&own.shared.limits.tokens));
    let (own_tables, mut tables) = (own_tables.collect::<Result<Vec<_>, _>>()?, Value::try_from(&strictest.tokens)?);
    retain_written_keys(&mut tables, &Vec::from_iter(&own_tables));
    strictest.tokens = tables.try_into()?;
    for OldExecutor { file, shared, tokens } in executors {
        let keys = strictest.list_increases(&shared.limits, tokens.list_names());
        if !keys.is_empty() {
            notes.push(format!(
                "Another executor was stricter than {} in {}, and prevails.",
                file.name,
                keys.join(", ")
            ));
        }
    }
    Ok(strictest)
}

/// Removes the keys of `value`, at any depth, that none of `sources` has.
fn retain_written_keys(value: &mut Value, sources: &[&Value]) {
    let Some(table) = value.as_table_mut() else { return };
    table.retain(|key, child| {
        let children = Vec::from_iter(sources.iter().filter_map(|source| source.get(key)));
        retain_written_keys(child, &children);
        !children.is_empty()
    });
}

/// A secret that one executor lacks may have been revoked, so it stays only with what every executor permits it.
fn merge_tokens(executors: &[OldExecutor], notes: &mut Vec<String>) -> TokenSet {
    let merge_record = |record: &TokenRecord| {
        let merged = executors.iter().try_fold(record.clone(), |mut merged, own| {
            let other =
                own.tokens.records.iter().find(|other| (&other.name, other.sha256) == (&record.name, record.sha256))?;
            merged.scopes.retain(|scope| other.scopes.contains(scope));
            merged.max_requests_per_s = merged.max_requests_per_s.min(other.max_requests_per_s);
            Some(merged)
        });
        merged.filter(|merged| !merged.scopes.is_empty())
    };
    let mut records = Vec::from_iter(executors[0].tokens.records.iter().filter_map(merge_record));
    // The successor of a previous secret may be gone.
    for index in 0..records.len() {
        records[index].is_previous &= records.iter().filter(|other| other.name == records[index].name).count() > 1;
    }
    let mut tokens = TokenSet { records, ..TokenSet::default() };
    for OldExecutor { file, tokens: own, .. } in executors {
        tokens.revoked_names.extend(own.revoked_names.iter().cloned());
        for record in &own.records {
            if !tokens.records.iter().any(|kept| (kept.sha256, kept.to_grant()) == (record.sha256, record.to_grant())) {
                let (name, executor) = (&record.name, &file.name);
                notes.push(format!(
                    "Token {name} of {executor} is removed or restricted, because another executor differed."
                ));
                tokens.revoked_names.insert(name.clone());
            }
        }
    }
    let records = &tokens.records;
    tokens.revoked_names.retain(|name| records.iter().all(|record| record.name != *name));
    tokens
}

/// Removes the certificates of the old authority, and the list of the hosts that they exclude. The retired keys stay.
fn remove_old_authorities(target: &ClusterLayout) -> Result<()> {
    let directory = target.get_ca_key_path().with_file_name("");
    for entry in directory.read_dir().with_context(|| format!("cannot read {}", directory.display()))? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if name.starts_with("api-ca-") || ["client-ca.pem", "ca-strict.pem", "replaced-hosts.txt"].contains(&&*name) {
            remove_file_below(&directory, name.as_ref())?;
        }
    }
    Ok(())
}

/// A file outside `directory` stays, because the earlier release needs it.
fn remove_file_below(directory: &Path, file: &Path) -> Result<()> {
    let path = directory.join(file);
    let is_below = file.components().all(|component| matches!(component, Component::Normal(_) | Component::CurDir));
    if is_below && path.exists() {
        fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    Ok(())
}

/// Copies what a symbolic link points to, so that no later write reaches the old files.
fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    let copy = || -> Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(target)?;
        for entry in source.read_dir()? {
            let (path, target_path) = entry.map(|entry| (entry.path(), target.join(entry.file_name())))?;
            if path.is_dir() {
                copy_directory(&path, &target_path)?;
            } else {
                fs::copy(&path, &target_path).with_context(|| path.display().to_string())?;
                File::open(&target_path)?.sync_all()?;
            }
        }
        Ok(File::open(target)?.sync_all()?)
    };
    copy().with_context(|| format!("cannot copy {}", source.display()))
}
