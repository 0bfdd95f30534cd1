//! Enforces the layers in `docs/internals/architecture.md`, between the crates and between the modules of each.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use syn::visit::Visit;
use syn::{Item, UseTree};

/// The core's crates, from the lowest layer on.
const LAYERS: [&[&str]; 7] = [
    &["quorate-types"],
    &["quorate-rules"],
    &["quorate-wire"],
    &["quorate-spending"],
    &["quorate-voting", "quorate-membership", "quorate-recovery"],
    &["quorate-node"],
    &["quorate-executor"],
];
/// These start executors or write their files, and may import any layer.
const APPLICATIONS: [&str; 2] = ["quorate", "quorate-migration"];

type ModulePath = Vec<String>;

fn get_crates_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

fn find_layer(crate_name: &str) -> Option<usize> {
    LAYERS.iter().position(|names| names.contains(&crate_name))
}

fn is_import_allowed(importer: &str, imported: &str) -> bool {
    match (find_layer(importer), find_layer(imported)) {
        (Some(importer_layer), Some(imported_layer)) => imported_layer < importer_layer,
        // The other crates do I/O.
        (Some(_), None) => importer == "quorate-executor",
        (None, imported_layer) => APPLICATIONS.contains(&importer) || imported_layer <= find_layer("quorate-wire"),
    }
}

#[test]
fn each_crate_imports_only_lower_layers() {
    let mut checked_count = 0;
    for entry in fs::read_dir(get_crates_directory()).unwrap() {
        let manifest: toml::Table =
            fs::read_to_string(entry.unwrap().path().join("Cargo.toml")).unwrap().parse().unwrap();
        let importer = manifest["package"]["name"].as_str().unwrap();
        for imported in manifest["dependencies"].as_table().unwrap().keys().filter(|name| name.starts_with("quorate")) {
            assert!(is_import_allowed(importer, imported), "importer={importer}, imported={imported}");
        }
        checked_count += usize::from(find_layer(importer).is_some());
    }
    assert_eq!(checked_count, LAYERS.concat().len());
}

/// The paths that one file names, as they are written.
#[derive(Default)]
struct Module {
    paths: Vec<ModulePath>,
    use_prefix: ModulePath,
}

impl Visit<'_> for Module {
    fn visit_use_tree(&mut self, tree: &UseTree) {
        match tree {
            UseTree::Path(path) => {
                self.use_prefix.push(path.ident.to_string());
                self.visit_use_tree(&path.tree);
                self.use_prefix.pop();
            }
            UseTree::Name(syn::UseName { ident, .. }) | UseTree::Rename(syn::UseRename { ident, .. }) => {
                self.paths.push([&self.use_prefix[..], &[ident.to_string()]].concat());
            }
            UseTree::Glob(_) => self.paths.push(self.use_prefix.clone()),
            UseTree::Group(group) => group.items.iter().for_each(|item| self.visit_use_tree(item)),
        }
    }

    fn visit_path(&mut self, path: &syn::Path) {
        if path.segments.len() > 1 {
            self.paths.push(path.segments.iter().map(|segment| segment.ident.to_string()).collect());
        }
        syn::visit::visit_path(self, path);
    }

    /// Only tests are inline modules.
    fn visit_item_mod(&mut self, _: &syn::ItemMod) {}
}

#[derive(Default)]
struct ModuleTree(BTreeMap<ModulePath, Module>);

impl ModuleTree {
    /// Adds the module at `path` and its descendants. `read_source` returns the text of a module.
    fn add_module(&mut self, path: ModulePath, read_source: &impl Fn(&ModulePath) -> String) {
        let (file, mut module) = (syn::parse_file(&read_source(&path)).unwrap(), Module::default());
        module.visit_file(&file);
        for item in file.items {
            if let Item::Mod(child) = item
                && child.content.is_none()
                && child.ident != "tests"
            {
                self.add_module([&path[..], &[child.ident.to_string()]].concat(), read_source);
            }
        }
        self.0.insert(path, module);
    }

    /// Returns the module that defines what `path` names in `origin`, through any re-exports. Returns `None` for another crate.
    fn resolve_path(&self, origin: &ModulePath, path: &[String]) -> Option<ModulePath> {
        let mut current = origin.clone();
        for (index, segment) in path.iter().enumerate() {
            let child = [&current[..], std::slice::from_ref(segment)].concat();
            match segment.as_str() {
                "crate" => current.clear(),
                "super" => _ = current.pop(),
                "self" => {}
                _ if self.0.contains_key(&child) => current = child,
                _ if index == 0 => return None,
                _ => {
                    let is_import = |import: &&ModulePath| import.last() == Some(segment) && *import != path;
                    let mut imports = self.0[&current].paths.iter().filter(is_import);
                    return imports.find_map(|import| self.resolve_path(&current, import)).or(Some(current));
                }
            }
        }
        Some(current)
    }

    /// Returns the imports between siblings that are part of a cycle. A module stands for its descendants too. A child is
    /// part of its parent, so imports between those two do not count.
    fn find_cyclic_imports(&self) -> Vec<String> {
        let mut edges = BTreeSet::new();
        for (origin, module) in &self.0 {
            for target in module.paths.iter().filter_map(|path| self.resolve_path(origin, path)) {
                if let Some(depth) = origin.iter().zip(&target).position(|(left, right)| left != right) {
                    edges.insert((origin[..=depth].join("::"), target[..=depth].join("::")));
                }
            }
        }
        // An edge is in no cycle if nothing leads to its start, or nothing follows its end.
        loop {
            let (starts, ends): (BTreeSet<_>, BTreeSet<_>) = edges.iter().cloned().unzip();
            if edges.extract_if(.., |(start, end)| !ends.contains(start) || !starts.contains(end)).count() == 0 {
                return edges.iter().map(|(start, end)| format!("{start} -> {end}")).collect();
            }
        }
    }
}

#[test]
fn no_module_of_the_core_is_in_an_import_cycle() {
    let mut cyclic_imports = Vec::new();
    for crate_name in LAYERS[..LAYERS.len() - 1].concat() {
        let read_source = |path: &ModulePath| {
            let stem = get_crates_directory().join(crate_name).join("src").join(path.join("/"));
            let files = [stem.join("lib.rs"), stem.join("mod.rs"), stem.with_extension("rs")];
            files
                .iter()
                .find_map(|file| fs::read_to_string(file).ok())
                .unwrap_or_else(|| panic!("no file: stem={stem:?}"))
        };
        let mut tree = ModuleTree::default();
        tree.add_module(Vec::new(), &read_source);
        cyclic_imports.extend(tree.find_cyclic_imports().iter().map(|import| format!("{crate_name}: {import}")));
    }
    assert!(cyclic_imports.is_empty(), "{cyclic_imports:#?}");
}

#[test]
fn cycle_behind_a_re_export_is_found() {
    let read_source = |path: &ModulePath| match path.join("::").as_str() {
        "" => "mod first; mod second; mod third; pub use first::Item;".to_owned(),
        "first" => "use crate::second::Other;".to_owned(),
        _ => "fn get_item() -> super::Item {}".to_owned(),
    };
    let mut tree = ModuleTree::default();
    tree.add_module(Vec::new(), &read_source);
    assert_eq!(tree.find_cyclic_imports(), ["first -> second", "second -> first"]);
}
