//! The operator's descriptor, which has an address for each channel's cooperative close.

use anyhow::{Context, Result, ensure};
use bitcoin::{Address, Network};
use miniscript::{
    Descriptor, DescriptorPublicKey, ForEachKey,
    descriptor::{DescriptorXKey, Wildcard},
};

pub struct Addresses {
    descriptor: Descriptor<DescriptorPublicKey>,
    network: Network,
}

impl Addresses {
    /// No error quotes the text, which may hold a private key.
    pub fn parse(text: &str, network: Network) -> Result<Self> {
        let descriptor: Descriptor<DescriptorPublicKey> = text.trim().parse().ok().context(
            "it is no descriptor of public keys, such as wpkh(XPUB/0/*), or its checksum is wrong",
        )?;
        ensure!(!descriptor.is_multipath(), "it has several paths: write /0/* in place of /<0;1>/*");
        ensure!(descriptor.has_wildcard(), "it has only one address: end a key's path with /*");
        let all_xpubs = |holds: &dyn Fn(&DescriptorXKey<_>) -> bool| {
            descriptor.for_each_key(|key| !matches!(key, DescriptorPublicKey::XPub(key) if !holds(key)))
        };
        // The library panics at these.
        ensure!(
            all_xpubs(&|key| key.wildcard != Wildcard::Hardened
                && key.derivation_path.into_iter().all(|step| step.is_normal())),
            "a public key has no hardened children"
        );
        ensure!(all_xpubs(&|key| key.xkey.network == network.into()), "its key is not for {network}");
        descriptor.sanity_check().ok().context("its outputs could not be spent safely")?;
        let addresses = Self { descriptor, network };
        ensure!(
            addresses.at(0)?.script_pubkey().is_witness_program(),
            "peers take only segwit addresses: use wpkh, wsh or tr"
        );
        Ok(addresses)
    }

    pub fn at(&self, index: u32) -> Result<Address> {
        let derived = self.descriptor.at_derivation_index(index).context("it has no address left")?;
        derived.address(self.network).ok().context("it has no addresses")
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{
        bip32::{Xpriv, Xpub},
        secp256k1::Secp256k1,
    };

    use super::*;

    #[test]
    fn it_gives_the_addresses_of_bip_86() {
        let account = "xpub6BgBgsespWvERF3LHQu6CnqdvfEvtMcQjYrcRzx53QJjSxarj2afYWcLteoGVky7D3UKDP9QyrLprQ3VCECoY49yfdDEHGCtMMj92pReUsQ";
        let text = format!(" tr([73c5da0a/86'/0'/0']{account}/0/*) ");
        assert_eq!(
            Addresses::parse(&text, Network::Bitcoin).unwrap().at(1).unwrap().to_string(),
            "bc1p4qhjn9zdvkux4e44uhx8tc55attvtyu358kutcqkudyccelu0was9fqzwh"
        );
    }

    #[test]
    fn one_that_cannot_serve_is_refused_with_its_cause_and_without_its_key() {
        let private = Xpriv::new_master(Network::Regtest, &[1; 32]).unwrap();
        let public = Xpub::from_priv(&Secp256k1::new(), &private);
        let refusal = |text: &str, network| format!("{:#}", Addresses::parse(text, network).err().unwrap());
        for (text, cause) in [
            (format!("wpkh({private}/0/*)"), "public keys"),
            (format!("wpkh({public}/0/*)#qqqqqqqq"), "checksum"),
            (format!("wpkh({public}/0/*h)"), "hardened"),
            (format!("wpkh({public}/0h/*)"), "hardened"),
            (format!("wpkh({public}/<0;1>/*)"), "several paths"),
            (format!("wpkh({public}/0/1)"), "only one address"),
            (format!("pkh({public}/0/*)"), "segwit"),
            (format!("pk({public}/0/*)"), "no addresses"),
            (String::new(), "no descriptor"),
        ] {
            let said = refusal(&text, Network::Regtest);
            assert!(said.contains(cause) && !said.contains("tprv"), "{text}: {said}");
        }
        assert!(refusal(&format!("wpkh({public}/*)"), Network::Bitcoin).contains("not for bitcoin"));
    }
}
