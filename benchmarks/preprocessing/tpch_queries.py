"""The 22 TPC-H queries, with the specification's validation parameters, written once for both systems.

Each takes the tables, as datasets or as lazy frames. Joins come in the order in which a careful user would
write them, and filters stand wherever they read best. Sorts have enough keys to leave no ties.
"""

from datetime import date
from decimal import Decimal

import polars as pl
from polars import col

DISCOUNTED = col("l_extendedprice") * (1 - col("l_discount"))
LIMITS = {2: 100, 3: 10, 10: 20, 18: 100, 21: 100}


def total(rows, **aggregates):
    """Aggregates of all rows, in each system's own way."""
    if isinstance(rows, pl.LazyFrame):
        return rows.select(**aggregates)
    return rows.group_by(pl.lit(0).alias("all")).agg(**aggregates).drop("all")


def beside(rows, one_row):
    """Every row with the columns of a `total`."""
    if isinstance(rows, pl.LazyFrame):
        return rows.join(one_row, how="cross")
    return rows.with_columns(all=0).join(one_row.with_columns(all=0), on="all").drop("all")


def join(left, right, left_on, right_on, how="inner"):
    return left.join(right, left_on=left_on, right_on=right_on, how=how)


def within(name, start, stop):
    return col(name).is_between(start, stop, closed="left")


def real(expression):
    """A ratio of two decimals would be rounded to their scale."""
    return expression.cast(pl.Float64)


def nations_of(t, region):
    return join(t.nation, t.region.filter(col("r_name") == region), "n_regionkey", "r_regionkey")


def q1(t):
    return (
        t.lineitem.filter(col("l_shipdate") <= date(1998, 9, 2))
        .group_by("l_returnflag", "l_linestatus")
        .agg(
            sum_qty=col("l_quantity").sum(),
            sum_base_price=col("l_extendedprice").sum(),
            sum_disc_price=DISCOUNTED.sum(),
            sum_charge=(DISCOUNTED * (1 + col("l_tax"))).sum(),
            avg_qty=col("l_quantity").mean(),
            avg_price=col("l_extendedprice").mean(),
            avg_disc=col("l_discount").mean(),
            count_order=pl.len(),
        )
        .sort("l_returnflag", "l_linestatus")
    )


def q2(t):
    parts = t.part.filter(col("p_size") == 15, col("p_type").str.ends_with("BRASS"))
    suppliers = join(t.supplier, nations_of(t, "EUROPE"), "s_nationkey", "n_nationkey")
    offers = join(join(parts, t.partsupp, "p_partkey", "ps_partkey"), suppliers, "ps_suppkey", "s_suppkey")
    cheapest = offers.group_by("p_partkey").agg(col("ps_supplycost").min())
    return (
        offers.join(cheapest, on=["p_partkey", "ps_supplycost"])
        .select("s_acctbal", "s_name", "n_name", "p_partkey", "p_mfgr", "s_address", "s_phone", "s_comment")
        .sort("s_acctbal", "n_name", "s_name", "p_partkey", descending=[True, False, False, False])
    )


def q3(t):
    orders = join(t.customer.filter(col("c_mktsegment") == "BUILDING"), t.orders, "c_custkey", "o_custkey")
    return (
        join(orders, t.lineitem, "o_orderkey", "l_orderkey")
        .filter(col("o_orderdate") < date(1995, 3, 15), col("l_shipdate") > date(1995, 3, 15))
        .group_by("o_orderkey", "o_orderdate", "o_shippriority")
        .agg(revenue=DISCOUNTED.sum())
        .sort("revenue", "o_orderdate", "o_orderkey", descending=[True, False, False])
    )


def q4(t):
    orders = t.orders.filter(within("o_orderdate", date(1993, 7, 1), date(1993, 10, 1)))
    late = t.lineitem.filter(col("l_commitdate") < col("l_receiptdate"))
    return (
        join(orders, late, "o_orderkey", "l_orderkey", "semi")
        .group_by("o_orderpriority")
        .agg(order_count=pl.len())
        .sort("o_orderpriority")
    )


def q5(t):
    customers = join(nations_of(t, "ASIA"), t.customer, "n_nationkey", "c_nationkey")
    orders = join(customers, t.orders, "c_custkey", "o_custkey")
    items = join(orders, t.lineitem, "o_orderkey", "l_orderkey")
    return (
        join(items, t.supplier, ["l_suppkey", "n_nationkey"], ["s_suppkey", "s_nationkey"])
        .filter(within("o_orderdate", date(1994, 1, 1), date(1995, 1, 1)))
        .group_by("n_name")
        .agg(revenue=DISCOUNTED.sum())
        .sort("revenue", descending=True)
    )


def q6(t):
    items = t.lineitem.filter(
        within("l_shipdate", date(1994, 1, 1), date(1995, 1, 1)),
        col("l_discount").is_between(Decimal("0.05"), Decimal("0.07")),
        col("l_quantity") < 24,
    )
    return total(items, revenue=(col("l_extendedprice") * col("l_discount")).sum())


def q7(t):
    nations = t.nation.filter(col("n_name").is_in(["FRANCE", "GERMANY"]))
    customers = join(t.customer, nations, "c_nationkey", "n_nationkey").rename({"n_name": "cust_nation"})
    suppliers = join(t.supplier, nations, "s_nationkey", "n_nationkey").rename({"n_name": "supp_nation"})
    items = t.lineitem.filter(within("l_shipdate", date(1995, 1, 1), date(1997, 1, 1)))
    items = join(items, suppliers, "l_suppkey", "s_suppkey")
    return (
        join(items, join(t.orders, customers, "o_custkey", "c_custkey"), "l_orderkey", "o_orderkey")
        .filter(col("supp_nation") != col("cust_nation"))
        .group_by("supp_nation", "cust_nation", col("l_shipdate").dt.year().alias("l_year"))
        .agg(revenue=DISCOUNTED.sum())
        .sort("supp_nation", "cust_nation", "l_year")
    )


def q8(t):
    parts = t.part.filter(col("p_type") == "ECONOMY ANODIZED STEEL")
    items = join(join(parts, t.lineitem, "p_partkey", "l_partkey"), t.supplier, "l_suppkey", "s_suppkey")
    items = join(join(items, t.orders, "l_orderkey", "o_orderkey"), t.customer, "o_custkey", "c_custkey")
    items = join(items, nations_of(t, "AMERICA").select("n_nationkey"), "c_nationkey", "n_nationkey")
    brazilian = pl.when(col("n_name") == "BRAZIL").then(DISCOUNTED).otherwise(0)
    return (
        join(items, t.nation, "s_nationkey", "n_nationkey")
        .filter(within("o_orderdate", date(1995, 1, 1), date(1997, 1, 1)))
        .group_by(col("o_orderdate").dt.year().alias("o_year"))
        .agg(mkt_share=real(brazilian.sum()) / real(DISCOUNTED.sum()))
        .sort("o_year")
    )


def q9(t):
    offers = join(t.part.filter(col("p_name").str.contains("green")), t.partsupp, "p_partkey", "ps_partkey")
    offers = join(offers, t.supplier, "ps_suppkey", "s_suppkey")
    items = join(offers, t.lineitem, ["p_partkey", "ps_suppkey"], ["l_partkey", "l_suppkey"])
    return (
        join(join(items, t.orders, "l_orderkey", "o_orderkey"), t.nation, "s_nationkey", "n_nationkey")
        .group_by("n_name", col("o_orderdate").dt.year().alias("o_year"))
        .agg(sum_profit=(DISCOUNTED - col("ps_supplycost") * col("l_quantity")).sum())
        .sort("n_name", "o_year", descending=[False, True])
    )


def q10(t):
    orders = t.orders.filter(within("o_orderdate", date(1993, 10, 1), date(1994, 1, 1)))
    items = join(join(t.customer, orders, "c_custkey", "o_custkey"), t.lineitem, "o_orderkey", "l_orderkey")
    return (
        join(items, t.nation, "c_nationkey", "n_nationkey")
        .filter(col("l_returnflag") == "R")
        .group_by("c_custkey", "c_name", "c_acctbal", "c_phone", "n_name", "c_address", "c_comment")
        .agg(revenue=DISCOUNTED.sum())
        .sort("revenue", "c_custkey", descending=[True, False])
    )


def q11(t):
    suppliers = join(t.supplier, t.nation.filter(col("n_name") == "GERMANY"), "s_nationkey", "n_nationkey")
    stock = join(t.partsupp, suppliers, "ps_suppkey", "s_suppkey")
    value = (col("ps_supplycost") * col("ps_availqty")).sum()
    return (
        beside(stock.group_by("ps_partkey").agg(value=value), total(stock, whole=value))
        .filter(real(col("value")) > real(col("whole")) * 0.0001 / t.scale)
        .select("ps_partkey", "value")
        .sort("value", "ps_partkey", descending=[True, False])
    )


def q12(t):
    items = t.lineitem.filter(
        col("l_shipmode").is_in(["MAIL", "SHIP"]),
        col("l_commitdate") < col("l_receiptdate"),
        col("l_shipdate") < col("l_commitdate"),
        within("l_receiptdate", date(1994, 1, 1), date(1995, 1, 1)),
    )
    is_urgent = col("o_orderpriority").is_in(["1-URGENT", "2-HIGH"])
    return (
        join(t.orders, items, "o_orderkey", "l_orderkey")
        .group_by("l_shipmode")
        .agg(high_line_count=is_urgent.sum(), low_line_count=(~is_urgent).sum())
        .sort("l_shipmode")
    )


def q13(t):
    orders = t.orders.filter(~col("o_comment").str.contains("special.*requests"))
    return (
        join(t.customer, orders, "c_custkey", "o_custkey", "left")
        .group_by("c_custkey")
        .agg(c_count=col("o_orderkey").count())
        .group_by("c_count")
        .agg(custdist=pl.len())
        .sort("custdist", "c_count", descending=True)
    )


def q14(t):
    items = t.lineitem.filter(within("l_shipdate", date(1995, 9, 1), date(1995, 10, 1)))
    promoted = pl.when(col("p_type").str.starts_with("PROMO")).then(DISCOUNTED).otherwise(0)
    share = 100 * real(promoted.sum()) / real(DISCOUNTED.sum())
    return total(join(items, t.part, "l_partkey", "p_partkey"), promo_revenue=share)


def q15(t):
    items = t.lineitem.filter(within("l_shipdate", date(1996, 1, 1), date(1996, 4, 1)))
    revenues = items.group_by("l_suppkey").agg(total_revenue=DISCOUNTED.sum())
    best = revenues.join(total(revenues, total_revenue=col("total_revenue").max()), on="total_revenue")
    return (
        join(t.supplier, best, "s_suppkey", "l_suppkey")
        .select("s_suppkey", "s_name", "s_address", "s_phone", "total_revenue")
        .sort("s_suppkey")
    )


def q16(t):
    parts = t.part.filter(
        col("p_brand") != "Brand#45",
        ~col("p_type").str.starts_with("MEDIUM POLISHED"),
        col("p_size").is_in([49, 14, 23, 45, 19, 3, 36, 9]),
    )
    blamed = t.supplier.filter(col("s_comment").str.contains("Customer.*Complaints"))
    return (
        join(join(t.partsupp, parts, "ps_partkey", "p_partkey"), blamed, "ps_suppkey", "s_suppkey", "anti")
        .group_by("p_brand", "p_type", "p_size")
        .agg(supplier_cnt=col("ps_suppkey").n_unique())
        .sort("supplier_cnt", "p_brand", "p_type", "p_size", descending=[True, False, False, False])
    )


def q17(t):
    parts = t.part.filter(col("p_brand") == "Brand#23", col("p_container") == "MED BOX")
    items = join(t.lineitem, parts, "l_partkey", "p_partkey")
    # Five times the quantity is compared with the mean in whole numbers, so that rounding decides no row.
    usual = items.group_by("l_partkey").agg(quantity=col("l_quantity").sum(), items=pl.len())
    small = items.join(usual, on="l_partkey").filter(5 * col("l_quantity") * col("items") < col("quantity"))
    return total(small, avg_yearly=real(col("l_extendedprice").sum()) / 7)


def q18(t):
    large = t.lineitem.group_by("l_orderkey").agg(col("l_quantity").sum()).filter(col("l_quantity") > 300)
    orders = join(t.orders, large, "o_orderkey", "l_orderkey", "semi")
    items = join(join(orders, t.lineitem, "o_orderkey", "l_orderkey"), t.customer, "o_custkey", "c_custkey")
    return (
        items.group_by("c_name", "o_custkey", "o_orderkey", "o_orderdate", "o_totalprice")
        .agg(col("l_quantity").sum())
        .sort("o_totalprice", "o_orderdate", "o_orderkey", descending=[True, False, False])
    )


def q19(t):
    def kind(brand, containers, least, largest_size):
        return (
            (col("p_brand") == brand)
            & col("p_container").is_in(containers)
            & col("l_quantity").is_between(least, least + 10)
            & col("p_size").is_between(1, largest_size)
        )

    items = join(t.lineitem, t.part, "l_partkey", "p_partkey").filter(
        col("l_shipmode").is_in(["AIR", "AIR REG"]),
        col("l_shipinstruct") == "DELIVER IN PERSON",
        kind("Brand#12", ["SM CASE", "SM BOX", "SM PACK", "SM PKG"], 1, 5)
        | kind("Brand#23", ["MED BAG", "MED BOX", "MED PKG", "MED PACK"], 10, 10)
        | kind("Brand#34", ["LG CASE", "LG BOX", "LG PACK", "LG PKG"], 20, 15),
    )
    return total(items, revenue=DISCOUNTED.sum())


def q20(t):
    parts = t.part.filter(col("p_name").str.starts_with("forest"))
    items = t.lineitem.filter(within("l_shipdate", date(1994, 1, 1), date(1995, 1, 1)))
    shipped = items.group_by("l_partkey", "l_suppkey").agg(shipped=col("l_quantity").sum())
    offers = join(t.partsupp, parts, "ps_partkey", "p_partkey", "semi")
    offers = join(offers, shipped, ["ps_partkey", "ps_suppkey"], ["l_partkey", "l_suppkey"])
    suppliers = join(t.supplier, t.nation.filter(col("n_name") == "CANADA"), "s_nationkey", "n_nationkey")
    return (
        join(
            suppliers,
            offers.filter(2 * col("ps_availqty") > col("shipped")),
            "s_suppkey",
            "ps_suppkey",
            "semi",
        )
        .select("s_name", "s_address")
        .sort("s_name")
    )


def q21(t):
    nation = t.nation.filter(col("n_name") == "SAUDI ARABIA")
    is_late, supplier = col("l_receiptdate") > col("l_commitdate"), col("l_suppkey")
    # Orders with several suppliers, of whom only one was late.
    late = pl.when(is_late).then(supplier)
    orders = (
        t.lineitem.group_by("l_orderkey")
        .agg(several=supplier.min() != supplier.max(), one_late=late.min() == late.max())
        .filter("several", "one_late")
    )
    items = t.lineitem.filter(is_late)
    items = join(items, join(t.supplier, nation, "s_nationkey", "n_nationkey"), "l_suppkey", "s_suppkey")
    items = join(items, t.orders.filter(col("o_orderstatus") == "F"), "l_orderkey", "o_orderkey")
    return (
        items.join(orders, on="l_orderkey", how="semi")
        .group_by("s_name")
        .agg(numwait=pl.len())
        .sort("numwait", "s_name", descending=[True, False])
    )


def q22(t):
    customers = t.customer.with_columns(cntrycode=col("c_phone").str.slice(0, 2))
    customers = customers.filter(col("cntrycode").is_in(["13", "31", "23", "29", "30", "18", "17"]))
    usual = total(customers.filter(col("c_acctbal") > 0), usual=col("c_acctbal").mean())
    return (
        beside(join(customers, t.orders, "c_custkey", "o_custkey", "anti"), usual)
        .filter(col("c_acctbal") > col("usual"))
        .group_by("cntrycode")
        .agg(numcust=pl.len(), totacctbal=col("c_acctbal").sum())
        .sort("cntrycode")
    )


QUERIES = {number: globals()[f"q{number}"] for number in range(1, 23)}
