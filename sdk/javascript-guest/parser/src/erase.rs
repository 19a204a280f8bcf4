//! Turns TypeScript into JavaScript by replacing its types with spaces, so that lines and columns
//! stay the same and stack traces need no source map.

use oxc_ast::AstKind;
use oxc_ast::ast::*;
use oxc_ast_visit::Visit;
use oxc_span::{GetSpan, Span};

const LINE_TERMINATORS: [&str; 4] = ["\n", "\r", "\u{2028}", "\u{2029}"];
const MODIFIERS: [&str; 6] = ["abstract", "override", "private", "protected", "public", "readonly"];

/// Returns the JavaScript of `program`, or the offset and cause of syntax that has none.
pub fn erase_types(program: &Program) -> Result<String, (u32, String)> {
    let mut eraser = Eraser { bytes: program.source_text.as_bytes().to_vec(), refusal: None };
    // Without comments, the text between two nodes has only keywords and punctuation.
    program.comments.iter().for_each(|comment| eraser.erase(comment.span));
    eraser.visit_program(program);
    eraser.refusal.map_or_else(|| Ok(String::from_utf8_lossy(&eraser.bytes).into_owned()), Err)
}

struct Eraser {
    bytes: Vec<u8>,
    refusal: Option<(u32, String)>,
}

impl Eraser {
    fn access_range(&mut self, start: u32, end: u32) -> &mut [u8] {
        &mut self.bytes[start as usize..end as usize]
    }

    fn erase(&mut self, span: Span) {
        let mut bytes = self.access_range(span.start, span.end);
        while !bytes.is_empty() {
            // A line terminator stays, because it can end a statement.
            let terminator =
                LINE_TERMINATORS.iter().find(|text| bytes.starts_with(text.as_bytes()));
            if terminator.is_none() {
                bytes[0] = b' ';
            }
            bytes = &mut bytes[terminator.map_or(1, |text| text.len())..];
        }
    }

    /// Leaves a semicolon, so that the next statement or member cannot continue the previous one.
    fn erase_declaration(&mut self, span: Span) {
        self.erase(span);
        self.bytes[span.start as usize] = b';';
    }

    /// Erases the first token from `start` on, if it is `token`.
    fn erase_next_token(&mut self, start: u32, token: u8) {
        let mut bytes = self.bytes[start as usize..].iter_mut();
        if let Some(byte) =
            bytes.find(|byte| !b" \t\r\n])".contains(byte)).filter(|byte| **byte == token)
        {
            *byte = b' ';
        }
    }

    fn erase_list_item(&mut self, span: Span) {
        self.erase(span);
        let mut bytes = self.bytes[span.end as usize..].iter_mut();
        if let Some(comma @ b',') = bytes.find(|byte| !byte.is_ascii_whitespace()) {
            *comma = b' ';
        }
    }

    /// The first erased modifier of a member becomes a semicolon, as in [`Self::erase_declaration`].
    fn erase_modifiers(&mut self, start: u32, end: u32) {
        let words = self.access_range(start, end).split_mut(|byte| !byte.is_ascii_alphabetic());
        for (index, word) in words.enumerate() {
            if MODIFIERS.iter().any(|modifier| modifier.as_bytes() == word) {
                word.fill(b' ');
                word[0] = if index == 0 { b';' } else { b' ' };
            }
        }
    }

    /// Erases the cast from the end of `operand` to `end`. Where TypeScript ends a statement at the line
    /// break that follows, JavaScript would continue it.
    fn erase_cast(&mut self, operand: &Expression, end: u32) {
        let span = Span::new(operand.span().end, end);
        self.erase(span);
        let rest = skip_whitespace(&self.bytes[end as usize..]);
        let is_regrouped =
            find_operator(operand).is_some_and(|operator| binds_tighter(rest, operator));
        if rest.first().is_some_and(|byte| b"([`".contains(byte)) {
            self.bytes[end as usize - 1] = b';';
        } else if is_regrouped {
            self.refuse(span, "a cast between these operators", "put the cast in parentheses");
        }
    }

    fn refuse(&mut self, span: Span, construct: &str, remedy: &str) {
        let cause =
            format!("{construct} is not supported, because types are only erased: {remedy}");
        self.refusal.get_or_insert((span.start, cause));
    }

    /// Moves the parentheses of the parameters over the types beside them, which may span lines.
    fn erase_arrow_types(&mut self, arrow: &ArrowFunctionExpression) {
        let parameters = arrow.params.span;
        if let Some(types) = &arrow.type_parameters {
            self.erase(Span::new(types.span.start, parameters.start + 1));
            self.bytes[types.span.start as usize] = b'(';
        }
        if let Some(return_type) = &arrow.return_type {
            self.erase(Span::new(parameters.end - 1, return_type.span.end));
            self.bytes[return_type.span.end as usize - 1] = b')';
        }
    }

    fn erase_class_header(&mut self, class: &Class) {
        let keyword_end = class.span.start + "abstract".len() as u32;
        if class.r#abstract {
            self.erase(Span::new(class.span.start, keyword_end));
        }
        let Some(first) = class.implements.first() else { return };
        let header = self.access_range(class.span.start, first.span.start);
        let keyword_start = header.trim_ascii_end().len() - "implements".len();
        self.erase(Span::new(class.span.start + keyword_start as u32, class.body.span.start));
    }

    /// Erases the modifiers before `key`, and the `?` or `!` after it.
    fn erase_member_marks(&mut self, start: u32, key: &PropertyKey, is_marked: bool) {
        self.erase_modifiers(start, key.span().start);
        if is_marked {
            b"?!".iter().for_each(|mark| self.erase_next_token(key.span().end, *mark));
        }
    }
}

fn skip_whitespace(mut bytes: &[u8]) -> &[u8] {
    let read_character =
        |bytes: &[u8]| bytes[..bytes.len().min(4)].utf8_chunks().next()?.valid().chars().next();
    while let Some(character) =
        read_character(bytes).filter(|next| next.is_whitespace() || *next == '\u{feff}')
    {
        bytes = &bytes[character.len_utf8()..];
    }
    bytes
}

/// Returns the outermost binary operator that `expression` has without its casts.
fn find_operator(expression: &Expression) -> Option<&'static str> {
    match expression {
        Expression::TSAsExpression(cast) => find_operator(&cast.expression),
        Expression::TSSatisfiesExpression(cast) => find_operator(&cast.expression),
        Expression::BinaryExpression(binary) => Some(binary.operator.as_str()),
        Expression::PrivateInExpression(_) => Some("in"),
        _ => None,
    }
}

/// Whether `text` starts with an operator that would take the right operand of `operator`.
fn binds_tighter(text: &[u8], operator: &str) -> bool {
    const LEVELS: [&[&str]; 4] = [&["**"], &["*", "/", "%"], &["+", "-"], &["<<", ">>"]];
    let find_level = |text: &[u8]| {
        let is_prefix = |operator: &&str| text.starts_with(operator.as_bytes());
        LEVELS.iter().position(|level| level.iter().any(is_prefix)).unwrap_or(LEVELS.len())
    };
    let is_next_statement = text.starts_with(b"++") || text.starts_with(b"--");
    // `**` groups to the right.
    !is_next_statement && find_level(text) < find_level(operator.as_bytes()).max(1)
}

fn is_type_declaration(declaration: &Declaration) -> bool {
    match declaration {
        Declaration::TSTypeAliasDeclaration(_) | Declaration::TSInterfaceDeclaration(_) => true,
        Declaration::FunctionDeclaration(function) => function.body.is_none(),
        _ => declaration.declare(),
    }
}

/// Whether `statement` has no JavaScript.
pub fn is_type_statement(statement: &Statement) -> bool {
    match statement {
        Statement::ImportDeclaration(import) => import.import_kind.is_type(),
        Statement::ExportAllDeclaration(export) => export.export_kind.is_type(),
        Statement::ExportFromDeclaration(export) => export.export_kind.is_type(),
        Statement::ExportNamedDeclaration(export) => export.export_kind.is_type(),
        Statement::ExportDeclaration(export) => is_type_declaration(&export.declaration),
        Statement::ExportDefaultDeclaration(export) => match &export.declaration {
            ExportDefaultDeclarationKind::FunctionDeclaration(function) => function.body.is_none(),
            other => matches!(other, ExportDefaultDeclarationKind::TSInterfaceDeclaration(_)),
        },
        _ => statement.as_declaration().is_some_and(is_type_declaration),
    }
}

impl<'a> Visit<'a> for Eraser {
    fn visit_statement(&mut self, statement: &Statement<'a>) {
        match is_type_statement(statement) {
            true => self.erase_declaration(statement.span()),
            false => oxc_ast_visit::walk::walk_statement(self, statement),
        }
    }

    fn visit_class_element(&mut self, element: &ClassElement<'a>) {
        let is_declared =
            matches!(element, ClassElement::PropertyDefinition(field) if field.declare);
        match is_declared || element.is_typescript_syntax() {
            true => self.erase_declaration(element.span()),
            false => oxc_ast_visit::walk::walk_class_element(self, element),
        }
    }

    fn visit_ts_type_annotation(&mut self, annotation: &TSTypeAnnotation<'a>) {
        self.erase(annotation.span);
    }

    fn visit_ts_type_parameter_declaration(&mut self, types: &TSTypeParameterDeclaration<'a>) {
        self.erase(types.span);
    }

    fn visit_ts_type_parameter_instantiation(&mut self, types: &TSTypeParameterInstantiation<'a>) {
        self.erase(types.span);
    }

    fn visit_ts_this_parameter(&mut self, parameter: &TSThisParameter<'a>) {
        self.erase_list_item(parameter.span);
    }

    /// Every type is erased as a part of its parent.
    fn visit_ts_type(&mut self, _: &TSType<'a>) {}

    fn leave_node(&mut self, node: AstKind<'a>) {
        let get_suffix = |inner: &Expression| Span::new(inner.span().end, node.span().end);
        match node {
            AstKind::TSAsExpression(cast) => self.erase_cast(&cast.expression, cast.span.end),
            AstKind::TSSatisfiesExpression(cast) => {
                self.erase_cast(&cast.expression, cast.span.end)
            }
            AstKind::TSNonNullExpression(cast) => self.erase(get_suffix(&cast.expression)),
            AstKind::ArrowFunctionExpression(arrow) => self.erase_arrow_types(arrow),
            AstKind::Class(class) => self.erase_class_header(class),
            AstKind::MethodDefinition(method) => {
                self.erase_member_marks(method.span.start, &method.key, method.optional);
            }
            AstKind::PropertyDefinition(field) => {
                self.erase_member_marks(
                    field.span.start,
                    &field.key,
                    field.optional || field.definite,
                );
                // Otherwise a field such as `get: T` could become a modifier of the next member.
                if field.value.is_none() {
                    match &field.type_annotation {
                        Some(annotation) => self.bytes[annotation.span.start as usize] = b';',
                        None if field.optional => self.bytes[field.span.end as usize - 1] = b';',
                        None => {}
                    }
                }
            }
            AstKind::VariableDeclarator(variable) if variable.definite => {
                self.erase_next_token(variable.id.span().end, b'!');
            }
            AstKind::FormalParameter(parameter) if parameter.has_modifier() => {
                self.refuse(
                    parameter.span,
                    "a parameter property",
                    "declare the field, and assign it",
                );
            }
            AstKind::FormalParameter(parameter) if parameter.optional => {
                self.erase_next_token(parameter.pattern.span().end, b'?');
            }
            AstKind::ImportSpecifier(name) if name.import_kind.is_type() => {
                self.erase_list_item(name.span)
            }
            AstKind::ExportSpecifier(name) if name.export_kind.is_type() => {
                self.erase_list_item(name.span)
            }
            AstKind::TSEnumDeclaration(_) => {
                self.refuse(node.span(), "an enum", "use a union of strings")
            }
            AstKind::TSNamespaceDeclaration(_) => {
                self.refuse(node.span(), "a namespace", "use a module")
            }
            AstKind::TSTypeAssertion(_) => {
                self.refuse(node.span(), "a cast with <T>", "use `as T`")
            }
            AstKind::TSImportEqualsDeclaration(_) | AstKind::TSExportAssignment(_) => {
                self.refuse(node.span(), "CommonJS syntax", "use `import` and `export default`");
            }
            AstKind::Decorator(_) => self.refuse(node.span(), "a decorator", "call the function"),
            _ => {}
        }
    }
}
