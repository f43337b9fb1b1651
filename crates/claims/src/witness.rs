//! What an input's witness shows of who made it.

use bitcoin::hashes::{Hash, hash160};
use bitcoin::opcodes::all::{OP_DUP, OP_IF};
use bitcoin::{Script, ScriptBuf, TxIn, WPubkeyHash, Witness};

/// Whether a witness takes a path of BOLT 3 that only we can sign for. Such a transaction is ours whatever it pays:
/// replicas differ on the sweep address while it is being changed.
pub(crate) fn needs_our_key_alone(witness: &Witness, is_penalty: bool) -> bool {
    let opcode = witness.witness_script().and_then(Script::first_opcode);
    match witness.len() {
        // Our balance on their commitment.
        2 => true,
        // An HTLC on their commitment, which they can spend only with five items.
        3 if opcode == Some(OP_DUP) => true,
        // A delayed output: theirs by revocation, or ours after its delay.
        3 if opcode == Some(OP_IF) => witness[1] == *if is_penalty { &[1][..] } else { &[] },
        _ => false,
    }
}

/// Whether a witness spends an output of anyone's revoked commitment.
pub(crate) fn is_by_revocation(witness: &Witness) -> bool {
    // An HTLC's is told from its other paths by the key that it shows.
    let shows_key = || witness[2].get(3..23) == Some(hash160::Hash::hash(&witness[1]).as_byte_array());
    witness.len() == 3
        && (witness[2].first() != Some(&OP_DUP.to_u8()) || shows_key())
        && needs_our_key_alone(witness, true)
}

/// The script that an input spends, if it is as plain as it looks.
pub fn script_by_witness(input: &TxIn) -> Option<ScriptBuf> {
    let key = input.witness.nth(1).filter(|_| input.witness.len() == 2)?;
    Some(ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(key)))
}
