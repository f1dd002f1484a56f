# The second check on the way to 0.6.0

## Leads
