"""A double-entry ledger as Django's users write it: see paying.py."""
import uuid

import django
from django.conf import settings
from psycopg.conninfo import conninfo_to_dict

from paying import ACCOUNTS, OPENING, URLS, pay


def database(url: str) -> dict[str, object]:
    options = conninfo_to_dict(url)
    return {"ENGINE": "django.db.backends.postgresql", "NAME": options.pop("dbname"), "OPTIONS": options}


settings.configure(USE_TZ=True, DEFAULT_AUTO_FIELD="django.db.models.BigAutoField", INSTALLED_APPS=["__main__"],
                   DATABASES={"default": database(URLS[0])} | {url: database(url) for url in URLS})
django.setup()

from django.db import connection, models, transaction


class Fee(models.Model):
    plan = models.CharField(max_length=20, unique=True)
    fixed = models.BigIntegerField()


class Account(models.Model):
    balance = models.PositiveBigIntegerField()
    updated_at = models.DateTimeField(auto_now=True)


class Transfer(models.Model):
    reference = models.UUIDField(unique=True)
    payer = models.ForeignKey(Account, models.PROTECT, related_name="+")
    payee = models.ForeignKey(Account, models.PROTECT, related_name="+")
    fee = models.ForeignKey(Fee, models.PROTECT)
    at = models.DateTimeField(auto_now_add=True)


class Entry(models.Model):
    transfer = models.ForeignKey(Transfer, models.PROTECT)
    account = models.ForeignKey(Account, models.PROTECT)
    amount = models.BigIntegerField()


class Outbox(models.Model):
    payload = models.JSONField()


def transfer(url: str, payer: int, payee: int, reference: uuid.UUID) -> None:
    with transaction.atomic(using=url):
        fee = Fee.objects.using(url).get(plan="standard")
        legs = {payer: -100 - fee.fixed, payee: 100 + fee.fixed}
        for account in Account.objects.using(url).select_for_update().filter(id__in=legs).order_by("id"):
            account.balance += legs[account.id]
            account.save()
        made = Transfer.objects.using(url).create(reference=reference, payer_id=payer, payee_id=payee, fee=fee)
        for account_id, amount in legs.items():
            Entry.objects.using(url).create(transfer=made, account_id=account_id, amount=amount)
        Outbox.objects.using(url).create(payload={"transfer": made.id})


with connection.schema_editor() as editor:
    for model in Fee, Account, Transfer, Entry, Outbox:
        editor.create_model(model)
Fee.objects.create(plan="standard", fixed=25)
Account.objects.bulk_create([Account(id=n + 1, balance=OPENING) for n in range(ACCOUNTS)], batch_size=5000)
committed = pay(transfer, lambda error: getattr(error.__cause__, "sqlstate", None))
assert Transfer.objects.count() == Outbox.objects.count() == committed
posted = dict(Entry.objects.values_list("account").annotate(models.Sum("amount")))
assert all(a.balance == OPENING + posted.get(a.id, 0) for a in Account.objects.all())
