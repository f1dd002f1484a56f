"""With SECOND_VERSION set, the models as a later migration leaves them."""

from __future__ import annotations

import os
import uuid
from datetime import date, datetime
from decimal import Decimal

from django.db import models

IS_SECOND = "SECOND_VERSION" in os.environ


class Patient(models.Model):
    name: models.CharField[str, str] = models.CharField(
        max_length=200 if IS_SECOND else 50, db_index=True
    )
    card: models.UUIDField[uuid.UUID, uuid.UUID] = models.UUIDField(default=uuid.uuid4, unique=True)
    born: models.DateField[date | None, date | None] = models.DateField(
        null=True, db_comment="as on the card"
    )
    notes = models.JSONField(default=dict)
    if IS_SECOND:
        email: models.EmailField[str | None, str | None] = models.EmailField(null=True, unique=True)
        carer: models.ForeignKey[Patient | None, Patient | None] = models.ForeignKey(
            "self", null=True, on_delete=models.SET_NULL
        )
    else:
        fax: models.TextField[str, str] = models.TextField(default="")


class Drug(models.Model):
    code: models.SlugField[str, str] = models.SlugField(primary_key=True)


class Prescription(models.Model):
    patient: models.ForeignKey[Patient, Patient] = models.ForeignKey(
        Patient, null=IS_SECOND, on_delete=models.CASCADE
    )
    drugs: models.ManyToManyField[Drug, models.Model] = models.ManyToManyField(Drug)
    quantity: models.DecimalField[Decimal | str | int, Decimal | str | int] = models.DecimalField(
        max_digits=8, decimal_places=2
    )
    fills: models.PositiveIntegerField[int, int] = models.PositiveIntegerField(default=0)
    written: models.DateTimeField[datetime, datetime] = models.DateTimeField(auto_now_add=True)
    if IS_SECOND:
        is_held: models.BooleanField[bool, bool] = models.BooleanField(default=False)

    class Meta:
        indexes = (models.Index(fields=["patient", "-written"]),)
        constraints = (models.CheckConstraint(condition=models.Q(quantity__gt=0), name="some"),)
