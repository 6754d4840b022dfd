//! A private certificate authority, for a server that has no certificate from a public one.

use anyhow::{Context, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, DnType, ExtendedKeyUsagePurpose, GeneralSubtree, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, NameConstraints,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use std::net::IpAddr;
use std::time::Duration;
use x509_parser::extensions::GeneralName;
use zeroize::Zeroizing;

const DAY: Duration = Duration::from_secs(86_400);
/// RFC 6761 reserves this name, so to permit only it is to permit no name.
const NO_NAME: &str = "invalid";

/// One server's authority. It does not expire, so clients are given it once.
///
/// Clients trust all seven operators' authorities at once. So each is constrained to its own hosts (RFC 5280,
/// section 4.2.1.10), and whoever steals its key cannot pass as another operator.
pub struct Authority {
    /// What clients are to trust, in PEM.
    pub certificate: String,
    /// In PEM. Only a renewal needs it.
    pub key: Zeroizing<String>,
}

/// A server's certificate and its key, both in PEM.
pub struct Issued {
    /// What the server shows.
    pub certificate: String,
    /// The server's secret.
    pub key: Zeroizing<String>,
}

impl Authority {
    /// For these DNS names or IP addresses.
    pub fn new(hosts: &[String]) -> anyhow::Result<Self> {
        ensure!(!hosts.is_empty(), "a certificate needs a host");
        for host in hosts {
            ServerName::try_from(host.as_str())
                .with_context(|| format!("{host:?} must be a DNS name or an IP address, with no port"))?;
        }
        let mut params = CertificateParams::default();
        // Some clients find an authority by its name alone, so no two may share one.
        let name = format!("gridsum authority {:016x}", rand::random::<u64>());
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        params.name_constraints = Some(constraints(hosts));
        params.not_after = rcgen::date_time_ymd(9999, 12, 31);
        let key = KeyPair::generate()?;
        Ok(Self { certificate: params.self_signed(&key)?.pem(), key: Zeroizing::new(key.serialize_pem()) })
    }

    /// A certificate for all its hosts, with a new key, from yesterday until `days` from now.
    pub fn issue(&self, days: u16) -> anyhow::Result<Issued> {
        self.issue_for(self.hosts()?, days)
    }

    /// Checks that the certificate is whole, and that the key, unless it is none, could renew a server's.
    pub fn check(certificate: String, key: Option<Zeroizing<String>>) -> anyhow::Result<()> {
        let (has_key, own) = (key.is_some(), Self { certificate, key: key.unwrap_or_default() });
        x509_parser::parse_x509_certificate(&own.der()?)?;
        if has_key && own.hosts().is_ok() {
            own.issuer()?;
        }
        // Another tool may have made it, with a kind of key that is not issued with here.
        ensure!(!has_key || own.key.contains("-----END "), "the authority's key is not a key in PEM");
        Ok(())
    }

    fn issue_for(&self, hosts: Vec<String>, days: u16) -> anyhow::Result<Issued> {
        let (mut params, now) = (CertificateParams::new(hosts)?, gridsum_os::clock::wall());
        // OpenSSL holds a common name that looks like a DNS name to the constraints, and an IP address does.
        params.distinguished_name.push(DnType::CommonName, "gridsum server");
        (params.not_before, params.not_after) = ((now - DAY).into(), (now + DAY * days.into()).into());
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        params.use_authority_key_identifier_extension = true;
        let (key, issuer) = (KeyPair::generate()?, self.issuer()?);
        let certificate = params.signed_by(&key, &issuer)?.pem();
        Ok(Issued { certificate, key: Zeroizing::new(key.serialize_pem()) })
    }

    fn issuer(&self) -> anyhow::Result<Issuer<'static, KeyPair>> {
        // The parser's errors may quote the key.
        let key = KeyPair::from_pem(&self.key).ok().context("the authority's key is not a key in PEM")?;
        let der = self.der()?;
        let (_, certificate) = x509_parser::parse_x509_certificate(&der)?;
        let is_own = *certificate.public_key().subject_public_key.data == *key.public_key_raw();
        ensure!(is_own, "the key is another authority's");
        Ok(Issuer::from_ca_cert_der(&der, key)?)
    }

    fn hosts(&self) -> anyhow::Result<Vec<String>> {
        let der = self.der()?;
        let (_, certificate) = x509_parser::parse_x509_certificate(&der)?;
        let permitted = certificate.name_constraints()?.and_then(|it| it.value.permitted_subtrees.as_ref());
        let permitted = permitted.context("the authority was not made by `gridsum certificate`")?;
        // An address is followed by a mask of its own length.
        let hosts = permitted.iter().filter_map(|subtree| match subtree.base {
            GeneralName::DNSName(name) if name != NO_NAME => Some(name.to_owned()),
            GeneralName::IPAddress(&[a, b, c, d, _, _, _, _]) => Some(IpAddr::from([a, b, c, d]).to_string()),
            GeneralName::IPAddress(bytes) => Some(IpAddr::from(*bytes.first_chunk::<16>()?).to_string()),
            _ => None,
        });
        Ok(hosts.collect())
    }

    fn der(&self) -> anyhow::Result<CertificateDer<'static>> {
        CertificateDer::from_pem_slice(self.certificate.as_bytes())
            .context("the authority is not a certificate in PEM")
    }
}

/// A kind of name that the constraints do not mention is not constrained, so both kinds are always there.
fn constraints(hosts: &[String]) -> NameConstraints {
    let subnet = |address, bits| GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(address, bits));
    let (mut permitted_subtrees, mut excluded_subtrees, mut addresses) = (Vec::new(), Vec::new(), 0);
    for host in hosts {
        let address = host.parse::<IpAddr>().ok();
        addresses += usize::from(address.is_some());
        permitted_subtrees.push(match address {
            Some(address) => subnet(address, if address.is_ipv4() { 32 } else { 128 }),
            None => GeneralSubtree::DnsName(host.clone()),
        });
    }
    if addresses == hosts.len() {
        permitted_subtrees.push(GeneralSubtree::DnsName(NO_NAME.into()));
    }
    if addresses == 0 {
        excluded_subtrees.extend([subnet([0u8; 4].into(), 0), subnet([0u8; 16].into(), 0)]);
    }
    NameConstraints { permitted_subtrees, excluded_subtrees }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustls::client::WebPkiServerVerifier;
    use rustls::client::danger::ServerCertVerifier;
    use rustls::pki_types::UnixTime;

    fn is_trusted(authority: &Authority, issued: &Issued, host: &str) -> anyhow::Result<bool> {
        let mut roots = rustls::RootCertStore::empty();
        roots.add(authority.der()?)?;
        let provider = rustls::crypto::aws_lc_rs::default_provider().into();
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider).build()?;
        let shown = CertificateDer::from_pem_slice(issued.certificate.as_bytes())?;
        Ok(verifier.verify_server_cert(&shown, &[], &host.try_into()?, &[], UnixTime::now()).is_ok())
    }

    #[test]
    fn a_stolen_key_passes_only_as_the_authoritys_own_hosts() -> anyhow::Result<()> {
        let all = ["north.example", "south.example", "192.0.2.1", "192.0.2.2", "2001:db8::1", "2001:db8::2"];
        for own in [&[all[0]][..], &[all[2]], &[all[4]], &[all[0], all[2], all[4]]] {
            let authority = Authority::new(&own.iter().map(ToString::to_string).collect::<Vec<_>>())?;
            for host in all {
                for issued in [authority.issue(1)?, authority.issue_for(vec![host.into()], 1)?] {
                    assert_eq!(
                        is_trusted(&authority, &issued, host)?,
                        own.contains(&host),
                        "{own:?}, {host}"
                    );
                }
            }
        }
        Ok(())
    }

    #[test]
    fn another_authoritys_key_issues_nothing() -> anyhow::Result<()> {
        let hosts = ["north.example".into()];
        assert!(Authority { key: Authority::new(&hosts)?.key, ..Authority::new(&hosts)? }.issue(1).is_err());
        Ok(())
    }
}
