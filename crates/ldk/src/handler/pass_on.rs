//! The methods of a `ChannelMessageHandler` that wraps another, and has no interest in these messages.

/// `$inner` names the wrapper's method that returns the other handler.
macro_rules! pass_on {
    ($inner:ident: handle_commitment_signed_batch) => {
        fn handle_commitment_signed_batch(
            &self,
            peer: PublicKey,
            channel: lightning::ln::types::ChannelId,
            batch: Vec<msgs::CommitmentSigned>,
        ) {
            self.$inner().handle_commitment_signed_batch(peer, channel, batch);
        }
    };
    ($inner:ident: $($method:ident($message:ty)),* $(,)?) => {
        $(fn $method(&self, peer: PublicKey, message: $message) {
            self.$inner().$method(peer, message);
        })*
    };
}

/// All that can neither open or close a channel, show a secret of ours, nor add, sign for or free an HTLC. Dual funding
/// could, and LDK refuses that unless it is told otherwise.
macro_rules! pass_on_all_but_updates {
    ($inner:ident) => {
        pass_on! { $inner:
            handle_open_channel_v2(&msgs::OpenChannelV2),
            handle_accept_channel_v2(&msgs::AcceptChannelV2),
            handle_funding_created(&msgs::FundingCreated),
            handle_funding_signed(&msgs::FundingSigned),
            handle_channel_ready(&msgs::ChannelReady),
            handle_peer_storage(msgs::PeerStorage),
            handle_peer_storage_retrieval(msgs::PeerStorageRetrieval),
            handle_stfu(&msgs::Stfu),

            handle_splice_locked(&msgs::SpliceLocked),
            handle_tx_add_input(&msgs::TxAddInput),
            handle_tx_add_output(&msgs::TxAddOutput),
            handle_tx_remove_input(&msgs::TxRemoveInput),
            handle_tx_remove_output(&msgs::TxRemoveOutput),
            handle_tx_complete(&msgs::TxComplete),
            handle_tx_signatures(&msgs::TxSignatures),
            handle_tx_init_rbf(&msgs::TxInitRbf),
            handle_tx_ack_rbf(&msgs::TxAckRbf),
            handle_tx_abort(&msgs::TxAbort),
            handle_announcement_signatures(&msgs::AnnouncementSignatures),
            handle_channel_update(&msgs::ChannelUpdate),
            handle_error(&msgs::ErrorMessage),
        }

        fn get_chain_hashes(&self) -> Option<Vec<bitcoin::constants::ChainHash>> {
            self.$inner().get_chain_hashes()
        }

        fn message_received(&self) {
            self.$inner().message_received();
        }
    };
}
