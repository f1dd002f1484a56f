"""What an application does, run by Django's own test runner."""

from django.contrib.auth import authenticate
from django.contrib.auth.models import Group, User
from django.db import IntegrityError, transaction
from django.db.models import Count, F, Sum
from django.db.models.functions import TruncMonth
from django.test import TestCase, TransactionTestCase

from pharmacy.models import Drug, Patient, Prescription


class InOneTransaction(TestCase):
    def test_reads_and_writes(self) -> None:
        ann = Patient.objects.create(name="Ann", notes={"allergies": ["latex"], "kg": 70})
        Patient.objects.bulk_create([Patient(name=f"P{n}") for n in range(20)])
        rx = Prescription.objects.create(patient=ann, quantity="30.5")
        rx.drugs.add(Drug.objects.create(code="warfarin"))
        Prescription.objects.filter(patient__name__istartswith="an").update(fills=F("fills") + 1)
        self.assertEqual(Patient.objects.get(notes__kg=70, notes__has_key="allergies"), ann)
        self.assertEqual(Prescription.objects.aggregate(n=Sum("fills")), {"n": 1})
        months = Prescription.objects.values(month=TruncMonth("written")).annotate(n=Count("id"))
        self.assertEqual([month["n"] for month in months], [1])
        [found] = Prescription.objects.select_related("patient").prefetch_related("drugs")
        self.assertEqual([drug.code for drug in found.drugs.all()], ["warfarin"])
        self.assertEqual(ann.delete()[0], 3)

    def test_logins(self) -> None:
        user = User.objects.create_user("ann", password="secret")
        user.groups.add(Group.objects.create(name="pharmacists"))
        self.assertEqual(authenticate(username="ann", password="secret"), user)
        self.assertFalse(user.has_perm("pharmacy.add_drug"))

    def test_a_broken_constraint_ends_only_its_savepoint(self) -> None:
        ann = Patient.objects.create(name="Ann")
        with self.assertRaises(IntegrityError), transaction.atomic():
            Prescription.objects.create(patient=ann, quantity=0)
        self.assertEqual(Patient.objects.count(), 1)


class Committing(TransactionTestCase):
    reset_sequences = True

    def test_foreign_keys_are_tested_at_the_commit(self) -> None:
        with transaction.atomic():
            Prescription.objects.create(patient_id=7, quantity=1)
            Patient.objects.create(id=7, name="Late")
        with self.assertRaises(IntegrityError), transaction.atomic():
            Prescription.objects.create(patient_id=8, quantity=1)
        self.assertEqual(list(Prescription.objects.values_list("id", "patient")), [(1, 7)])

    def test_update_or_create(self) -> None:
        for born, is_new in [("1950-01-01", True), ("1951-01-01", False)]:
            made = Patient.objects.update_or_create(name="Ann", defaults={"born": born})[1]
            self.assertEqual(made, is_new)
        self.assertEqual(Patient.objects.get(born__year=1951).name, "Ann")

    def test_iterator(self) -> None:
        Drug.objects.bulk_create([Drug(code=f"d{n}") for n in range(50)])
        self.assertEqual(sum(1 for _ in Drug.objects.iterator(chunk_size=7)), 50)
