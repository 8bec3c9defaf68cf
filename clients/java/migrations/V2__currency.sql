ALTER TABLE accounts ADD currency char(3) NOT NULL DEFAULT 'USD', ADD CHECK (balance >= 0);
CREATE INDEX ON accounts (currency);
