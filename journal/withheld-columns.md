# Recording which columns are withheld

Up to 0.4.0 each node worked a table's exclusions out from its own config, by the names of the table and the column. That broke
wherever a name moved, and wherever two nodes, or the log and the present, did not agree.

## Where the decision lives
- **In the start mark alone.** A relay that starts later never sees the mark, and a rename in between is lost with it. Not built.
- **In the source, as a label on the column.** It would follow renames for free. But it needs the owner's rights for each
  change of config, and a dump of the application's schemas can lack it. Not built.
- **Let the relay drop rows whose layout no start mark has announced.** No leak, but a gap for every rolling restart. Not built.
- **In the catalog, by relation and column number (chosen).** Writers need no fencing: a record stands only if it follows the last version.

## Why the relay writes too
A row in the log has column names and no numbers; only the trigger's definition has both. The present catalog does not help a relay that
starts between two renames. So the relay stores each new name before it passes on a row under it. A name that has gone keeps the position
up to which it held, so that another column can have it later.

## Ending an exclusion
Configs have no order, so a coordinator cannot tell whether its own is the older one. It ends an exclusion only while all live nodes report the same
lists. If every node with the new config is down, the old one is in force again, and a column that only the new one excluded is captured as it was before.

Where a missing name may be an oversight, the table fails: for a renamed column whose old name leaves the list, and for a section that has
moved to another name. Withholding such a column in silence was turned down, as nothing would tell the operator why it is missing.

## Cost
Each read, and each transaction with DDL, asks the catalog first. That is two small requests to Kafka, or four if the config has exclusions.
Neither was timed. A relay that starts looks up the columns of the tables that have exclusions.
