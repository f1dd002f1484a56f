//! `daybook.destructions`: each proposal to destroy expired records, and how far it has got.

use daybook_format::Space;
use daybook_format::destruction::Step;
use daybook_query::Bounds;
use daybook_store::Reader;
use daybook_value::{Result, Type, Value};

use crate::log::{check_privilege, position_value};
use crate::{Emit, System, SystemTable};

pub(crate) const DESTRUCTIONS: SystemTable = SystemTable {
    name: "destructions",
    parameters: None,
    columns: &[
        ("position", Type::Int8),
        ("time", Type::TIMESTAMPTZ),
        ("state", Type::Text),
        ("older_than", Type::Text),
        ("reason", Type::Text),
        ("proposed_by", Type::Text),
        ("proposed_at", Type::TIMESTAMPTZ),
        ("approved_by", Type::Text),
        ("approved_at", Type::TIMESTAMPTZ),
        ("not_before", Type::TIMESTAMPTZ),
        ("cut_at", Type::TIMESTAMPTZ),
        ("finished_at", Type::TIMESTAMPTZ),
    ],
    rows,
};

fn rows(system: &System<'_>, _: &[Value], _: &Bounds, emit: &mut Emit<'_>) -> Result<()> {
    check_privilege(system, "daybook.destructions")?;
    (system.depend_on)(Space::CLUSTER);
    for record in (system.snapshot as &dyn Reader).destructions()? {
        let time_of = |step| record.when(&step).map(|it| it.time).into();
        let (approver, approved) = record.approval().unzip();
        let row = [
            position_value(record.position()),
            record.time.into(),
            record.state().into(),
            record.terms.older_than.as_str().into(),
            record.terms.reason.as_str().into(),
            record.terms.proposer.as_str().into(),
            time_of(Step::Proposed),
            approver.into(),
            approved.map(|it| it.time).into(),
            record.not_before().into(),
            time_of(Step::Cut),
            time_of(Step::Finished),
        ];
        if !emit(&row)? {
            break;
        }
    }
    Ok(())
}
