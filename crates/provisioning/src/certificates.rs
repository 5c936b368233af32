//! A cluster's certificate authority.

use anyhow::Context;
use jiff::{SignedDuration, Timestamp};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair,
    KeyUsagePurpose, PublicKeyData,
};
use ring::digest;
use ring::rand::{SecureRandom, SystemRandom};
use zonemeta_protocol::ClusterId;
use zonemeta_transport::{Identity, NODE_SERVER_NAME, format_cluster_name};

const AUTHORITY_VALIDITY_DAYS: i64 = 20 * 365;
/// The longest validity that macOS accepts for a server certificate is 825 days.
const CERTIFICATE_VALIDITY_DAYS: i64 = 820;
/// Validity starts this early, for hosts whose clocks are behind.
const BACKDATE_DAYS: i64 = 2;

pub(crate) struct CertificateAuthority {
    params: CertificateParams,
    key: KeyPair,
}

impl CertificateAuthority {
    /// The authority's name derives from `key`, so the key alone suffices to issue further certificates.
    pub fn new(key: KeyPair) -> anyhow::Result<CertificateAuthority> {
        let fingerprint = digest::digest(&digest::SHA256, &key.subject_public_key_info());
        let common_name = format!("zonemeta CA {}", hex::encode(&fingerprint.as_ref()[..8]));
        let mut params = build_params(&common_name, Vec::new(), AUTHORITY_VALIDITY_DAYS)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        Ok(CertificateAuthority { params, key })
    }

    pub fn build_certificate_pem(&self) -> anyhow::Result<String> {
        Ok(self.params.self_signed(&self.key)?.pem())
    }

    /// Returns a PEM certificate for `key`. `host` is set for a node or a proxy: HTTP clients verify it.
    pub fn issue_certificate(
        &self,
        identity: Identity,
        cluster_id: Option<ClusterId>,
        host: Option<&str>,
        key: &KeyPair,
    ) -> anyhow::Result<String> {
        let mut names = vec![identity.to_dns_name()];
        names.extend(cluster_id.map(format_cluster_name));
        let mut purposes = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if let Some(host) = host {
            names.extend([NODE_SERVER_NAME.to_owned(), host.to_owned()]);
            purposes.push(ExtendedKeyUsagePurpose::ServerAuth);
        }
        let mut params = build_params(&identity.to_string(), names, CERTIFICATE_VALIDITY_DAYS)?;
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = purposes;
        params.use_authority_key_identifier_extension = true;
        Ok(params.signed_by(key, &rcgen::Issuer::from_params(&self.params, &self.key))?.pem())
    }
}

fn build_params(
    common_name: &str,
    names: Vec<String>,
    validity_days: i64,
) -> anyhow::Result<CertificateParams> {
    let get_date = |day_offset: i64| {
        let time = Timestamp::now() + SignedDuration::from_hours(24 * day_offset);
        let date = jiff::tz::Offset::UTC.to_datetime(time).date();
        rcgen::date_time_ymd(date.year().into(), date.month() as u8, date.day() as u8)
    };
    let mut params = CertificateParams::new(names).context("invalid host name for a certificate")?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.serial_number = Some(generate_secret::<16>()?.to_vec().into());
    params.not_before = get_date(-BACKDATE_DAYS);
    params.not_after = get_date(validity_days);
    Ok(params)
}

pub(crate) fn generate_secret<const SIZE_BYTES: usize>() -> anyhow::Result<[u8; SIZE_BYTES]> {
    let mut secret = [0; SIZE_BYTES];
    SystemRandom::new().fill(&mut secret).ok().context("the operating system supplied no random bytes")?;
    Ok(secret)
}
