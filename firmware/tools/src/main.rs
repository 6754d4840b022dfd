//! Prints the C header of the crate in the given folder.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let folder = std::path::PathBuf::from(std::env::args().nth(1).ok_or("name the crate's folder")?);
    let config = cbindgen::Config::from_file(folder.join("cbindgen.toml"))?;
    let header =
        cbindgen::Builder::new().with_config(config).with_src(folder.join("src/lib.rs")).generate()?;
    header.write(std::io::stdout());
    Ok(())
}
