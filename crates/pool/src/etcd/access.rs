//! Who may do what in etcd, which takes a certificate's common name for its user.

use anyhow::Result;
use etcdrs::{Client, Permission, RoleErrorKind, UserErrorKind};

use super::{Etcd, MAP, REPORTS};
use crate::{Layout, Name};

/// etcd's own name for the user, and the role, that may do everything: here the placers and the operator.
pub(crate) const ROOT: &str = "root";

pub(crate) fn user_of(host: &Name) -> String {
    format!("host.{host}")
}

impl Etcd {
    /// Lets each host only read the map and write its own report. etcd forgets this with its data.
    pub(crate) async fn restrict_hosts(&mut self, layout: &Layout) -> Result<()> {
        for host in &layout.hosts {
            let (user, report) = (user_of(&host.name), format!("{REPORTS}{}", host.name));
            let rights = || vec![Permission::read(MAP), Permission::write(report.as_str())];
            self.call(async |client| enrol(client, &user, rights()).await).await?;
        }
        for host in &layout.former_hosts {
            self.call(async |client| match client.user_delete(&user_of(&host.name)).await {
                Err(cause) if cause.kind() != UserErrorKind::UserNotFound => Err(cause.into()),
                _ => Ok(()),
            })
            .await?;
        }
        self.call(async |client| enrol(client, ROOT, Vec::new()).await).await?;
        self.call(async |client| Ok(client.auth_enable().await.map(drop)?)).await
    }
}

/// Makes a user with a role of the same name, or finishes what an interrupted call began.
async fn enrol(client: &Client, name: &str, rights: Vec<Permission>) -> Result<()> {
    match client.user_get(name).await {
        Ok(user) if !user.roles().is_empty() => return Ok(()),
        Ok(_) => {}
        Err(cause) if cause.kind() == UserErrorKind::UserNotFound => {
            client.user_add(name).no_password().await?;
        }
        Err(cause) => return Err(cause.into()),
    }
    match client.role_add(name).await {
        Err(cause) if cause.kind() != RoleErrorKind::RoleAlreadyExists => return Err(cause.into()),
        _ => {}
    }
    for right in rights {
        client.role_grant_permission(name, right).await?;
    }
    Ok(client.user_grant_role(name, name).await.map(drop)?)
}
