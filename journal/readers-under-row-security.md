# `readers()` under row security

One table with row security used to close `readers()` for every table, since a recorded statement may hold values of any of them. Judging each statement by the tables that it used would not be enough, since a client can put any value in any statement.
So such a role gets no statement at all, and only for a table that it may read whole. The cost is that it cannot settle a possible read.
