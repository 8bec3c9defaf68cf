"""SQLAlchemy and Alembic: create a schema, reflect it, use the ORM, and migrate inside a transaction."""
from decimal import Decimal

import sqlalchemy as sa
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy import orm
from sqlalchemy.dialects import postgresql


class Base(orm.DeclarativeBase):
    pass


class Account(Base):
    __tablename__ = "account"
    id = sa.Column(sa.BigInteger, primary_key=True)
    name = sa.Column(sa.String(40), nullable=False, unique=True, comment="as on the card")
    kind = sa.Column(sa.Enum("person", "merchant", name="kind"), server_default="person")
    balance = sa.Column(sa.Numeric(12, 2), sa.CheckConstraint("balance >= 0", name="covered"), server_default="0")
    extra = sa.Column(postgresql.JSONB)
    entries = orm.relationship("Entry")


class Entry(Base):
    __tablename__ = "entry"
    id = sa.Column(sa.Integer, sa.Identity(), primary_key=True)
    account = sa.Column(sa.ForeignKey("account.id", ondelete="CASCADE"), index=True)
    amount = sa.Column(sa.Numeric(12, 2))
    at = sa.Column(sa.DateTime(timezone=True), server_default=sa.func.now())


engine = sa.create_engine("postgresql+psycopg://")
Base.metadata.create_all(engine)

with orm.Session(engine) as session, session.begin():
    session.add_all([Account(name="ann", balance=5, extra={"vip": True}, entries=[Entry(amount=2), Entry(amount=3)]), Account(name="bob")])
with orm.Session(engine) as session, session.begin():
    ann = session.scalars(sa.select(Account).where(Account.extra["vip"].as_boolean()).with_for_update()).one()
    ann.balance = Account.balance - Decimal("0.50")
    session.execute(postgresql.insert(Account).values(name="bob").on_conflict_do_update(index_elements=["name"], set_={"kind": "merchant"}))
    totals = sa.select(Account.name, Account.kind, Account.balance, sa.func.sum(Entry.amount)).outerjoin(Entry).group_by(Account.id).order_by(Account.name)
    assert session.execute(totals).all() == [("ann", "person", Decimal("4.50"), 5), ("bob", "merchant", 0, None)]


def differences():
    with engine.connect() as db:
        found = compare_metadata(MigrationContext.configure(db), Base.metadata)
        return sorted((change[0] if isinstance(change, list) else change)[0] for change in found)


def migrate(db):
    op = Operations(MigrationContext.configure(db))
    op.add_column("account", sa.Column("closed", sa.Boolean, nullable=False, server_default=sa.false()))
    op.alter_column("account", "name", type_=sa.String(80))
    op.create_index("by_time", "entry", ["account", "at"])


assert differences() == [], differences()
assert [c["name"] for c in sa.inspect(engine).get_check_constraints("account")] == ["covered"]
with engine.connect() as db:
    migrate(db)
    db.rollback()
assert differences() == [], differences()
with engine.begin() as db:
    migrate(db)
assert differences() == ["modify_type", "remove_column", "remove_index"], differences()
Base.metadata.drop_all(engine)
assert sa.inspect(engine).get_table_names() == []
