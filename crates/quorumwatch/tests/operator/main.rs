//! The program as an operator uses it, against real processes.

mod ageing;
mod bootstrap;
mod commands;
mod decisions;
mod export_values;
mod fee_wallet;
mod floods;
mod gateway;
mod gateway_answers;
mod init;
mod marks;
mod node_links;
mod nodes;
mod paths;
mod pipes;
mod settings;
mod support;
