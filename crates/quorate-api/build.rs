//! Generates the messages and the service from `proto/`, without `protoc`.

const PROTO_DIRECTORY: &str = "../../proto";
const ENCODED_PAGE_TYPE: &str = ".quorate.v1.EncodedOutcomePage";

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed={PROTO_DIRECTORY}");
    let mut descriptors = protox::compile(["quorate/v1/executor.proto"], [PROTO_DIRECTORY])?;
    let mut builder = tonic_prost_build::configure().bytes(".").extern_path(".quorate.v1.Call", "crate::Call");
    let methods = descriptors.file.iter_mut().flat_map(|file| &mut file.service).flat_map(|each| &mut each.method);
    for method in methods.filter(|method| method.name() == "StreamOutcomes") {
        method.output_type = Some(ENCODED_PAGE_TYPE.to_owned());
    }
    builder = builder.extern_path(ENCODED_PAGE_TYPE, "crate::EncodedOutcomePage");
    // The messages of these files are also the HTTP API's JSON shapes.
    let status_files = descriptors
        .file
        .iter()
        .filter(|file| ["status.proto", "preview.proto"].iter().any(|name| file.name().ends_with(name)));
    for message in status_files.flat_map(|file| &file.message_type) {
        let path = format!(".quorate.v1.{}", message.name());
        builder = builder.btree_map(&path).type_attribute(&path, "#[derive(serde::Serialize, serde::Deserialize)]");
    }
    Ok(builder.compile_fds(descriptors)?)
}
