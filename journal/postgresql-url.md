# What a PostgreSQL URL means

## The problem

0.3.0 passed a URL's parameters to the JDBC driver, which ignores any name that it does not know. So
`channel_binding=require` had no effect, and Tidemark logged in where `psql` refuses. Writing the test showed a
sibling: under `sslmode=require`, libpq checks the server against a root certificate if it has one, and the driver
never does. On 0.3.0, 21 of the 25 cases of `UrlIT` fail; three of those only for lack of `source.password`.

## Options

These were reasoned, as there was nothing to time.

| option | outcome |
|---|---|
| Accept only libpq's names | It would break URLs with the driver's own parameters, which the manual allowed. |
| Warn of an unknown name | A connection that is less safe than asked for would still be made. |
| **Translate libpq's names, keep the driver's, and refuse the rest by name** | Chosen. |

`ssl=true` means `require` to libpq and `verify-full` to the driver. Taking libpq's meaning would have weakened
existing configs without a word, so it is refused, and the message names `sslmode`.
