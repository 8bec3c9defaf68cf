"""A double-entry ledger as SQLAlchemy's users write it: see paying.py."""
import uuid

from sqlalchemy import BigInteger, ForeignKey, create_engine, func, insert, select
from sqlalchemy.dialects.postgresql import JSONB
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column, relationship

from paying import ACCOUNTS, OPENING, URLS, pay


class Model(DeclarativeBase):
    type_annotation_map = {int: BigInteger, dict: JSONB}
    id: Mapped[int] = mapped_column(primary_key=True)


class Fee(Model):
    __tablename__ = "fee"
    plan: Mapped[str] = mapped_column(unique=True)
    fixed: Mapped[int]


class Account(Model):
    __tablename__ = "account"
    balance: Mapped[int]


class Entry(Model):
    __tablename__ = "entry"
    transfer_id: Mapped[int] = mapped_column(ForeignKey("transfer.id"), index=True)
    account_id: Mapped[int] = mapped_column(ForeignKey("account.id"), index=True)
    amount: Mapped[int]


class Transfer(Model):
    __tablename__ = "transfer"
    reference: Mapped[uuid.UUID] = mapped_column(unique=True)
    payer_id: Mapped[int] = mapped_column(ForeignKey("account.id"), index=True)
    payee_id: Mapped[int] = mapped_column(ForeignKey("account.id"))
    entries: Mapped[list[Entry]] = relationship()


class Outbox(Model):
    __tablename__ = "outbox"
    payload: Mapped[dict]


engines = {url: create_engine("postgresql+psycopg://" + url.partition("://")[2]) for url in URLS}


def transfer(url: str, payer: int, payee: int, reference: uuid.UUID) -> None:
    with Session(engines[url]) as session, session.begin():
        fee = session.scalars(select(Fee).filter_by(plan="standard")).one()
        legs = {payer: -100 - fee.fixed, payee: 100 + fee.fixed}
        for account in session.scalars(select(Account).where(Account.id.in_(legs)).order_by(Account.id).with_for_update()):
            account.balance += legs[account.id]
        entries = [Entry(account_id=account_id, amount=amount) for account_id, amount in legs.items()]
        made = Transfer(reference=reference, payer_id=payer, payee_id=payee, entries=entries)
        session.add(made)
        session.flush()
        session.add(Outbox(payload={"transfer": made.id}))


Model.metadata.create_all(engines[URLS[0]])
with Session(engines[URLS[0]]) as books:
    books.add(Fee(plan="standard", fixed=25))
    books.execute(insert(Account).values([{"id": n + 1, "balance": OPENING} for n in range(ACCOUNTS)]))
    books.commit()
    committed = pay(transfer, lambda error: getattr(error.__cause__, "sqlstate", None))
    assert books.scalar(select(func.count(Transfer.id))) == books.scalar(select(func.count(Outbox.id))) == committed
    posted = dict(books.execute(select(Entry.account_id, func.sum(Entry.amount)).group_by(Entry.account_id)).all())
    assert all(a.balance == OPENING + posted.get(a.id, 0) for a in books.scalars(select(Account)))
