-- A mirror's database as release 0.8.0 wrote it, from pg_dump --inserts. MirrorUpgradeIT says what it holds.
DROP SCHEMA tidemark_mirror CASCADE;
CREATE SCHEMA tidemark_dropped;
CREATE SCHEMA tidemark_mirror;
CREATE FUNCTION tidemark_mirror.text_of(anyelement) RETURNS text
    LANGUAGE sql IMMUTABLE STRICT
    SET "DateStyle" TO 'iso'
    SET "TimeZone" TO 'UTC'
    SET "IntervalStyle" TO 'postgres'
    SET lc_monetary TO 'C'
    SET bytea_output TO 'hex'
    SET extra_float_digits TO '3'
    AS $_$SELECT pg_catalog.format('%s', $1)$_$;
CREATE TABLE public.t (
    n integer
);
CREATE TABLE public.back (
    n integer
)
INHERITS (public.t);
CREATE TABLE public.going (
    n integer
)
INHERITS (public.t);
CREATE TABLE public.orders (
    id integer,
    body xml
);
CREATE TABLE public.wide (
    c1 integer,
    c2 integer,
    c3 integer,
    c4 integer,
    c5 integer,
    c6 integer,
    c7 integer,
    c8 integer,
    c9 integer,
    c10 integer,
    c11 integer,
    c12 integer,
    c13 integer,
    c14 integer,
    c15 integer,
    c16 integer,
    c17 integer,
    c18 integer,
    c19 integer,
    c20 integer,
    c21 integer,
    c22 integer,
    c23 integer,
    c24 integer,
    c25 integer,
    c26 integer,
    c27 integer,
    c28 integer,
    c29 integer,
    c30 integer,
    c31 integer,
    c32 integer,
    c33 integer,
    c34 integer
);
CREATE TABLE tidemark_dropped.back_12 (
    n integer
)
INHERITS (public.t);
CREATE TABLE tidemark_dropped.old_13 (
    n integer
)
INHERITS (public.t);
CREATE TABLE tidemark_mirror.cut (
    pos bigint,
    source_time timestamp with time zone,
    pipeline text,
    selection text[],
    bookmark bytea,
    version integer
);
CREATE TABLE tidemark_mirror.dropped (
    name text,
    root text,
    origin text,
    pos bigint,
    relation regclass,
    stored_as text,
    identity text,
    details text
);
CREATE SEQUENCE tidemark_mirror.numbers
    START WITH 1
    INCREMENT BY 1
    NO MINVALUE
    NO MAXVALUE
    CACHE 1;
CREATE TABLE tidemark_mirror.pending (
    number bigint,
    count bigint,
    cells text[]
);
CREATE UNLOGGED TABLE tidemark_mirror.sums (
    number bigint,
    count bigint,
    cells text[]
);
CREATE TABLE tidemark_mirror.tables (
    name text NOT NULL,
    exact boolean,
    state text,
    last_exact_pos bigint,
    error text,
    relation regclass,
    stored_as text,
    details text
);
INSERT INTO public.back VALUES (2);
INSERT INTO public.going VALUES (3);
INSERT INTO public.orders VALUES (1, '<a/>');
INSERT INTO public.orders VALUES (2, '<b/>');
INSERT INTO public.wide VALUES (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, 1);
INSERT INTO public.wide VALUES (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, 2);
INSERT INTO tidemark_dropped.back_12 VALUES (2);
INSERT INTO tidemark_dropped.old_13 VALUES (1);
INSERT INTO tidemark_mirror.cut VALUES (5, '1970-01-01 00:00:00+00', 'test', '{}', '\x0100046e6f6e6500000000000000000000000000000000000000000000000000de1ee591', 1);
INSERT INTO tidemark_mirror.dropped VALUES ('public.old', 'public.t', 'dropped', 2, 'tidemark_dropped.old_13', '"tidemark_dropped"."old_13"', '1', '{"number":6,"name":{"schema":"tidemark_dropped","table":"old_13"},"hidden":false,"layout":{"identity":"","columns":[{"id":0,"name":"n","type":"integer"}],"key":[],"lanes":1},"indexed":["n"],"hashed":true,"parent":{"schema":"public","table":"t"}}');
INSERT INTO tidemark_mirror.dropped VALUES ('public.back', 'public.t', 'dropped', 3, 'tidemark_dropped.back_12', '"tidemark_dropped"."back_12"', '2', '{"number":4,"name":{"schema":"tidemark_dropped","table":"back_12"},"hidden":false,"layout":{"identity":"","columns":[{"id":0,"name":"n","type":"integer"}],"key":[],"lanes":1},"indexed":["n"],"hashed":true,"parent":{"schema":"public","table":"t"}}');
INSERT INTO tidemark_mirror.pending VALUES (16, 1, '{4}');
INSERT INTO tidemark_mirror.pending VALUES (17, -1, '{1,<a/>}');
INSERT INTO tidemark_mirror.tables VALUES ('public.t', true, 'exact', NULL, NULL, 'public.t', '"public"."t"', '{"storage":{"number":7,"name":{"schema":"public","table":"t"},"hidden":false,"layout":{"identity":"","columns":[{"id":0,"name":"n","type":"integer"}],"key":[],"lanes":1},"indexed":[],"hashed":false,"parent":null},"lanes":[],"lastRoot":null}');
INSERT INTO tidemark_mirror.tables VALUES ('public.wide', true, 'exact', NULL, NULL, 'public.wide', '"public"."wide"', '{"storage":{"number":11,"name":{"schema":"public","table":"wide"},"hidden":false,"layout":{"identity":"5","columns":[{"id":1,"name":"c1","type":"integer"},{"id":2,"name":"c2","type":"integer"},{"id":3,"name":"c3","type":"integer"},{"id":4,"name":"c4","type":"integer"},{"id":5,"name":"c5","type":"integer"},{"id":6,"name":"c6","type":"integer"},{"id":7,"name":"c7","type":"integer"},{"id":8,"name":"c8","type":"integer"},{"id":9,"name":"c9","type":"integer"},{"id":10,"name":"c10","type":"integer"},{"id":11,"name":"c11","type":"integer"},{"id":12,"name":"c12","type":"integer"},{"id":13,"name":"c13","type":"integer"},{"id":14,"name":"c14","type":"integer"},{"id":15,"name":"c15","type":"integer"},{"id":16,"name":"c16","type":"integer"},{"id":17,"name":"c17","type":"integer"},{"id":18,"name":"c18","type":"integer"},{"id":19,"name":"c19","type":"integer"},{"id":20,"name":"c20","type":"integer"},{"id":21,"name":"c21","type":"integer"},{"id":22,"name":"c22","type":"integer"},{"id":23,"name":"c23","type":"integer"},{"id":24,"name":"c24","type":"integer"},{"id":25,"name":"c25","type":"integer"},{"id":26,"name":"c26","type":"integer"},{"id":27,"name":"c27","type":"integer"},{"id":28,"name":"c28","type":"integer"},{"id":29,"name":"c29","type":"integer"},{"id":30,"name":"c30","type":"integer"},{"id":31,"name":"c31","type":"integer"},{"id":32,"name":"c32","type":"integer"},{"id":33,"name":"c33","type":"integer"},{"id":34,"name":"c34","type":"integer"}],"key":[],"lanes":1},"indexed":["c1","c2","c3","c4","c5","c6","c7","c8","c9","c10","c11","c12","c13","c14","c15","c16","c17","c18","c19","c20","c21","c22","c23","c24","c25","c26","c27","c28","c29","c30","c31","c32"],"hashed":true,"parent":null},"lanes":[{"lane":0,"layout":{"identity":"5","columns":[{"id":1,"name":"c1","type":"integer"},{"id":2,"name":"c2","type":"integer"},{"id":3,"name":"c3","type":"integer"},{"id":4,"name":"c4","type":"integer"},{"id":5,"name":"c5","type":"integer"},{"id":6,"name":"c6","type":"integer"},{"id":7,"name":"c7","type":"integer"},{"id":8,"name":"c8","type":"integer"},{"id":9,"name":"c9","type":"integer"},{"id":10,"name":"c10","type":"integer"},{"id":11,"name":"c11","type":"integer"},{"id":12,"name":"c12","type":"integer"},{"id":13,"name":"c13","type":"integer"},{"id":14,"name":"c14","type":"integer"},{"id":15,"name":"c15","type":"integer"},{"id":16,"name":"c16","type":"integer"},{"id":17,"name":"c17","type":"integer"},{"id":18,"name":"c18","type":"integer"},{"id":19,"name":"c19","type":"integer"},{"id":20,"name":"c20","type":"integer"},{"id":21,"name":"c21","type":"integer"},{"id":22,"name":"c22","type":"integer"},{"id":23,"name":"c23","type":"integer"},{"id":24,"name":"c24","type":"integer"},{"id":25,"name":"c25","type":"integer"},{"id":26,"name":"c26","type":"integer"},{"id":27,"name":"c27","type":"integer"},{"id":28,"name":"c28","type":"integer"},{"id":29,"name":"c29","type":"integer"},{"id":30,"name":"c30","type":"integer"},{"id":31,"name":"c31","type":"integer"},{"id":32,"name":"c32","type":"integer"},{"id":33,"name":"c33","type":"integer"},{"id":34,"name":"c34","type":"integer"}],"key":[],"lanes":1},"slots":[{"name":"c1","fill":null},{"name":"c2","fill":null},{"name":"c3","fill":null},{"name":"c4","fill":null},{"name":"c5","fill":null},{"name":"c6","fill":null},{"name":"c7","fill":null},{"name":"c8","fill":null},{"name":"c9","fill":null},{"name":"c10","fill":null},{"name":"c11","fill":null},{"name":"c12","fill":null},{"name":"c13","fill":null},{"name":"c14","fill":null},{"name":"c15","fill":null},{"name":"c16","fill":null},{"name":"c17","fill":null},{"name":"c18","fill":null},{"name":"c19","fill":null},{"name":"c20","fill":null},{"name":"c21","fill":null},{"name":"c22","fill":null},{"name":"c23","fill":null},{"name":"c24","fill":null},{"name":"c25","fill":null},{"name":"c26","fill":null},{"name":"c27","fill":null},{"name":"c28","fill":null},{"name":"c29","fill":null},{"name":"c30","fill":null},{"name":"c31","fill":null},{"name":"c32","fill":null},{"name":"c33","fill":null},{"name":"c34","fill":null}],"stored":true,"pending":0,"end":null}],"lastRoot":null}');
INSERT INTO tidemark_mirror.tables VALUES ('public.back', true, 'exact', NULL, NULL, 'public.back', '"public"."back"', '{"storage":{"number":15,"name":{"schema":"public","table":"back"},"hidden":false,"layout":{"identity":"2","columns":[{"id":1,"name":"n","type":"integer"}],"key":[],"lanes":1},"indexed":["n"],"hashed":true,"parent":{"schema":"public","table":"t"}},"lanes":[{"lane":0,"layout":{"identity":"2","columns":[{"id":1,"name":"n","type":"integer"}],"key":[],"lanes":1},"slots":[{"name":"n","fill":null}],"stored":true,"pending":0,"end":null}],"lastRoot":{"schema":"public","table":"t"}}');
INSERT INTO tidemark_mirror.tables VALUES ('public.going', true, 'exact', NULL, NULL, 'public.going', '"public"."going"', '{"storage":{"number":5,"name":{"schema":"public","table":"going"},"hidden":false,"layout":{"identity":"3","columns":[{"id":1,"name":"n","type":"integer"}],"key":[],"lanes":1},"indexed":["n"],"hashed":true,"parent":{"schema":"public","table":"t"}},"lanes":[{"lane":0,"layout":{"identity":"3","columns":[{"id":1,"name":"n","type":"integer"}],"key":[],"lanes":1},"slots":[{"name":"n","fill":null}],"stored":true,"pending":16,"end":{"origin":"DROPPED","pos":6}}],"lastRoot":{"schema":"public","table":"t"}}');
INSERT INTO tidemark_mirror.tables VALUES ('public.orders', true, 'exact', NULL, NULL, 'public.orders', '"public"."orders"', '{"storage":{"number":9,"name":{"schema":"public","table":"orders"},"hidden":false,"layout":{"identity":"4","columns":[{"id":1,"name":"id","type":"integer"},{"id":2,"name":"body","type":"xml"}],"key":["id"],"lanes":1},"indexed":["id"],"hashed":false,"parent":null},"lanes":[{"lane":0,"layout":{"identity":"4","columns":[{"id":1,"name":"id","type":"integer"},{"id":2,"name":"body","type":"xml"}],"key":["id"],"lanes":1},"slots":[{"name":"id","fill":null},{"name":"body","fill":null}],"stored":true,"pending":17,"end":null}],"lastRoot":null}');
SELECT pg_catalog.setval('tidemark_mirror.numbers', 17, true);
ALTER TABLE ONLY tidemark_mirror.tables
    ADD CONSTRAINT tables_pkey PRIMARY KEY (name);
CREATE INDEX _tidemark_index_11 ON public.wide USING btree (hash_record_extended(ROW(c1, c2, c3, c4, c5, c6, c7, c8, c9, c10, c11, c12, c13, c14, c15, c16, c17, c18, c19, c20, c21, c22, c23, c24, c25, c26, c27, c28, c29, c30, c31, c32), (0)::bigint));
CREATE INDEX _tidemark_index_15 ON public.back USING btree (hash_record_extended(ROW(n), (0)::bigint));
CREATE INDEX _tidemark_index_5 ON public.going USING btree (hash_record_extended(ROW(n), (0)::bigint));
CREATE INDEX _tidemark_index_9 ON public.orders USING btree (id);
CREATE INDEX _tidemark_index_4 ON tidemark_dropped.back_12 USING btree (hash_record_extended(ROW(n), (0)::bigint));
CREATE INDEX _tidemark_index_6 ON tidemark_dropped.old_13 USING btree (hash_record_extended(ROW(n), (0)::bigint));
CREATE INDEX pending_number_idx ON tidemark_mirror.pending USING btree (number);
CREATE INDEX sums_number_idx ON tidemark_mirror.sums USING btree (number);
