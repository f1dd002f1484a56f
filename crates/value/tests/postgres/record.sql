-- Reads one expression a line, and adds its type and text, or its SQLSTATE. See main.rs.
SET TimeZone = 'America/New_York';
SET client_min_messages = error;
CREATE TEMP TABLE cases (n serial, expression text);
\copy cases (expression) FROM pstdin WITH (FORMAT csv, DELIMITER E'\t', QUOTE E'\b', NULL '\N')

CREATE FUNCTION pg_temp.answer(expression text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    type regtype;
    written text;
    bytes text;
BEGIN
    IF expression = '' OR expression LIKE '#%' THEN
        RETURN '';
    END IF;
    EXECUTE format('SELECT pg_typeof(v), CASE WHEN v IS NOT NULL THEN concat(v) END
        FROM (SELECT %s) t(v)', expression) INTO type, written;
    IF expression LIKE '''%' THEN
        EXECUTE format('SELECT encode(%s(%s), ''hex'')',
            (SELECT typsend FROM pg_type WHERE oid = type), expression) INTO bytes;
    END IF;
    written := coalesce(replace(replace(written, E'\n', '↵'), E'\t', '→'), '∅');
    RETURN E'\t' || concat_ws(E'\t', type, written, bytes);
EXCEPTION WHEN OTHERS THEN
    RETURN E'\tERROR\t' || SQLSTATE;
END $$;

SELECT expression || pg_temp.answer(expression) FROM cases ORDER BY n;
