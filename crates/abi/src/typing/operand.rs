//! One operand of a comparison or a calculation, and the ways to make it a word.

use arrow::datatypes::DataType;
use datafusion::common::ScalarValue;
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, lit};

use super::doubles::Computed;
use super::kind::{Convention, Kind};
use super::scope::{Scope, constant_bytes, constant_text};
use crate::arithmetic::{Arithmetic, Operation};
use crate::bytes::{describe, is_bytes};
use crate::integer::{Integer, is_whole, type_name};
use crate::near_ties::unless_close;
use crate::planner::{Pending, Untyped};
use crate::reading::{Form, Reader};
use crate::rewrite::call_of;
use crate::types::WORD;
use crate::{Leaves, refusal};

/// How the name of the function that [`Operand::widen`] calls starts.
pub const WIDENED: &str = "widened";

pub struct Operand<'a> {
    pub expr: &'a mut Expr,
    pub kind: Kind,
    pub ty: DataType,
    /// Whether it was written with an odd number of hex digits.
    pub odd: bool,
    /// If it is a double.
    pub computed: Option<Computed>,
    /// Whether it means just its bytes, its text or its double.
    pub is_exact: bool,
}

impl<'a> Operand<'a> {
    /// Takes off the cover that made a number look like binary to the planner.
    pub fn new(expr: &'a mut Expr, scope: &Scope) -> Self {
        let mut odd = false;
        if let Some((Untyped { pending, .. }, [inner])) = call_of::<Untyped>(expr) {
            odd = *pending == Pending::OddHex;
            *expr = inner.clone();
        }
        let ty = scope.data_type(expr);
        let is_exact = scope.exact.is_some();
        let computed = (ty.is_floating() && !is_exact).then(|| Computed::of(expr, scope)).flatten();
        Self { kind: scope.kind(expr), ty, odd, computed, is_exact, expr }
    }

    pub fn shown(&self) -> String {
        match constant_bytes(self.expr) {
            Some(bytes) => format!("0x{:.80}", &const_hex::encode(bytes)[self.odd.into()..]),
            None => shown(self.expr),
        }
    }

    pub fn wrap(&mut self, wrapper: impl FnOnce(Expr) -> Expr) {
        *self.expr = wrapper(std::mem::take(self.expr));
    }

    pub fn set_bytes(&mut self, bytes: &[u8]) {
        (*self.expr, self.kind) = (binary(bytes), Kind::Fixed(bytes.len()));
        (self.odd, self.computed) = (false, None);
    }

    /// Its value, if it is a constant whole number. Only a full word of hex can have a sign.
    pub fn constant(&self, signed: bool) -> Option<Integer> {
        match constant_bytes(self.expr) {
            Some(bytes) => Integer::from_bytes(bytes, signed && bytes.len() == WORD),
            None if let Some(computed) = &self.computed => {
                Integer::parse(&computed.formula.constant()?.to_string())
            }
            None => constant_number(self.expr),
        }
    }

    pub fn is_hash(&self) -> bool {
        self.kind == Kind::Named(Convention::Hash)
            || self.expr.try_as_col().is_some_and(|it| it.name.to_lowercase().ends_with("hash"))
    }

    /// Whether it can stand beside a number without being told what it is.
    pub fn is_number(&self) -> bool {
        self.kind.sign().is_some()
            || self.ty.is_numeric()
            || self.ty.is_null()
            || self.constant(false).is_some()
    }

    /// Makes it a word of the given type, or fail where it does not fit.
    pub fn convert(&mut self, signed: bool) -> Result<()> {
        if let Some(value) = self.constant(signed) {
            let Some(word) = value.to_word(signed) else {
                let cause = format!("{value} is out of range for {}", type_name(signed));
                return refusal(cause, "convert with `to_int256(x)` or `to_uint256(x)`");
            };
            *self.expr = Arithmetic::read(signed).call(vec![binary(&word)]);
        } else if self.kind.sign() != Some(signed) && !self.ty.is_null() {
            self.check_whole()?;
            let from = self.kind.sign().unwrap_or(false);
            self.wrap(|it| Arithmetic::new(Operation::Read, [from; 2], signed).call(vec![it]));
        }
        Ok(())
    }

    pub fn check_whole(&self) -> Result<()> {
        match &self.ty {
            ty if is_whole(ty) || ty.is_null() || is_bytes(ty) => Ok(()),
            ty => refusal(
                format!(
                    "`{}` is {}, but stands beside a 256-bit integer",
                    self.shown(),
                    describe(ty)
                ),
                "convert that integer first, as in `uint256_to_decimal(amount, 18)` or `amount::DOUBLE`",
            ),
        }
    }

    /// If it is a double, makes it the text of its exact value, or fail if that may have been lost.
    pub fn unround(&mut self) {
        if let Some(computed) = self.computed.take() {
            self.wrap(|it| computed.digits(it));
            self.kind = Kind::DecimalText;
        } else if self.kind == Kind::Rounded {
            self.wrap(|it| unless_close(it, Vec::new()));
            self.kind = Kind::Unknown;
        }
    }

    pub fn make_sort_key(&mut self, signed: bool) {
        self.unround();
        *self.expr = self.key(signed);
    }

    /// Takes no double, and no constant word.
    pub fn sort_key(&self) -> Expr {
        self.key(false)
    }

    fn key(&self, signed: bool) -> Expr {
        let signed = self.kind.sign().unwrap_or(signed && self.kind == Kind::Fixed(WORD));
        let key = Arithmetic::new(Operation::SortKey, [signed; 2], signed);
        key.with_form(self.kind.form()).call(vec![self.expr.clone()])
    }

    /// If it is bytes of no known width, makes a word of each value that is a shorter number.
    pub fn widen(&mut self, signed: bool) -> Result<()> {
        if self.kind.width().is_some() || self.kind.has_number() || self.kind == Kind::Null {
            return Ok(());
        }
        let (name, applies) = (WIDENED, |ty: &DataType, _: &DataType| is_bytes(ty));
        let convert: fn(&_) -> _ = match signed {
            true => |it| Reader { signed: true, form: &Form::Unknown }.widened(it),
            false => |it| Reader { signed: false, form: &Form::Unknown }.widened(it),
        };
        Leaves { name, applies, convert }.before_cast(self.expr, &self.ty, &self.ty).map(drop)
    }

    pub fn not_a_number<T>(&self) -> Result<T> {
        let name = self.shown();
        refusal(
            format!("`{name}` is binary, and not known to be a signed or an unsigned number"),
            format!("write `to_uint256({name})` or `to_int256({name})`"),
        )
    }

    pub fn odd_digits<T>(&self) -> Result<T> {
        refusal(
            format!("`{}` has an odd number of hex digits", self.shown()),
            "an address has 40 and a hash 64: look for one that was lost or doubled",
        )
    }
}

pub fn binary(bytes: &[u8]) -> Expr {
    lit(ScalarValue::BinaryView(Some(bytes.to_vec())))
}

pub fn shown(expr: &Expr) -> String {
    match expr {
        Expr::Column(column) => format!("{:.80}", column.name),
        _ => format!("{:.80}", expr.human_display().to_string()),
    }
}

/// Takes no double.
fn constant_number(expr: &Expr) -> Option<Integer> {
    match expr {
        Expr::Literal(value, _) if value.data_type().is_integer() => {
            Integer::parse(&value.to_string())
        }
        Expr::Cast(cast) if cast.field.data_type().is_decimal() => {
            Integer::parse(constant_text(&cast.expr)?)
        }
        Expr::Negative(operand) => constant_number(operand).map(Integer::negated),
        _ => None,
    }
}
