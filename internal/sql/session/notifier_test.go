package session

import "testing"

func TestANotifyingTriggerCostsATransferNoTripAndNoLock(t *testing.T) {
	c, db := open(t, ledger...)
	c.must(`CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS
			$$ BEGIN PERFORM pg_notify('transfers', NEW.id::text); RETURN NULL; END $$`,
		`CREATE TRIGGER tell AFTER INSERT ON transfers FOR EACH ROW EXECUTE FUNCTION tell()`,
		transfer("first", 1, 2, 1))
	spent := cost(db, func() { c.expect(transfer("second", 1, 2, 1), transferred("second")) })
	if spent.Trips != 1 || spent.Locks != 0 {
		t.Errorf("the transfer cost %+v", spent)
	}
}
