"""A stock project's settings, with the database from DATABASE_URL."""

import os

from psycopg.conninfo import conninfo_to_dict

_url = conninfo_to_dict(os.environ["DATABASE_URL"])
SECRET_KEY = "guards nothing"
USE_TZ = True
DEFAULT_AUTO_FIELD = "django.db.models.BigAutoField"
INSTALLED_APPS = [
    "django.contrib.admin.apps.SimpleAdminConfig",
    "django.contrib.auth",
    "django.contrib.contenttypes",
    "django.contrib.sessions",
    "pharmacy",
]
SILENCED_SYSTEM_CHECKS = [f"admin.E{number}" for number in (403, 406, 408, 409, 410)]
DATABASES = {
    "default": {
        "ENGINE": "django.db.backends.postgresql",
        "NAME": _url["dbname"],
        "TEST": {"NAME": _url["dbname"]},
        **{name.upper(): _url[name] for name in ("host", "port", "user", "password")},
        "OPTIONS": {name: _url[name] for name in ("sslmode", "sslrootcert") if name in _url},
    }
}
