//! What an order to close may pay.

use channel::Direction::Offered;

use crate::budgets::{holding, htlc};
use crate::world::World;

#[test]
fn an_order_pays_for_its_close_whatever_has_become_of_a_small_htlc() {
    for expires_in in [5, 15, 500] {
        let mut world = World::new();
        world.set_fees(50, 1);
        let (id, expiry) = (world.open(), world.height() + expires_in);
        world.update_with(id, 0, 0, holding(20_000, &[htlc(Offered, 0, 2_000, expiry)]));
        world.mine(17);
        assert!(!world.is_closed(id), "the HTLC is not worth a close");
        world.close(&[id], 6);
        world.mine(6);
        assert!(world.is_closed(id), "{expires_in}");
    }
}
