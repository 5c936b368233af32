//! `zonemeta list` and `zonemeta versions`. Pages are printed as they arrive.

use anyhow::Result;
use zonemeta_protocol::limits::MAX_PAGE_ENTRIES;
use zonemeta_protocol::{ListObjects, ListVersions, ObjectVersion, Output, Page};

use crate::output::{escape_value, format_json, print_line, print_notice, print_text};
use crate::session::Session;

#[derive(clap::Args)]
pub struct PrefixArguments {
    /// The bucket name
    bucket: String,
    /// List only keys that start with this string
    #[arg(long)]
    prefix: Option<String>,
    /// Group keys into common prefixes that end at the first occurrence of this string after the prefix
    #[arg(long)]
    delimiter: Option<String>,
    /// List only keys after this one
    #[arg(long, value_name = "KEY")]
    start_after: Option<String>,
}

impl From<PrefixArguments> for ListObjects {
    fn from(arguments: PrefixArguments) -> ListObjects {
        ListObjects {
            bucket: arguments.bucket,
            prefix: arguments.prefix.unwrap_or_default(),
            delimiter: arguments.delimiter.unwrap_or_default(),
            start_after: arguments.start_after.unwrap_or_default(),
            ..ListObjects::default()
        }
    }
}

#[derive(clap::Args)]
pub struct ListArguments {
    #[command(flatten)]
    listing: PrefixArguments,
    /// Stop after this many objects and common prefixes [default: no limit]
    #[arg(long, value_name = "COUNT")]
    max_keys: Option<u64>,
    /// Resume a listing that --max-keys stopped
    #[arg(long, value_name = "TOKEN", allow_hyphen_values = true)]
    continuation_token: Option<String>,
}

#[derive(clap::Args)]
pub struct VersionsArguments {
    #[command(flatten)]
    listing: PrefixArguments,
    /// With --json, include locations and metadata
    #[arg(long)]
    include_content: bool,
}

pub async fn list_versions(session: &Session, arguments: VersionsArguments) -> Result<()> {
    let VersionsArguments { listing, include_content } = arguments;
    let mut request = ListVersions { listing: listing.into(), start_after_version: None, include_content };
    loop {
        let page = session.client.list_versions(request.clone()).await?;
        request.listing.continuation_token.clone_from(&page.next_continuation_token);
        let text = format_entries(
            page.versions.iter().map(|version| (&version.key, format_version(version))),
            &page.common_prefixes,
        );
        session.print_page(Output::Versions(page), &text)?;
        if request.listing.continuation_token.is_none() {
            return Ok(());
        }
    }
}

fn format_version(ObjectVersion { is_latest, is_delete_marker, record, .. }: &ObjectVersion) -> String {
    let size = if *is_delete_marker { "DELETED".to_owned() } else { record.content.size.to_string() };
    let version = format!("{}v{}", if *is_latest { "*" } else { "" }, record.version);
    format!("{}  {size:>13}  {version:>10}", record.modified_at)
}

pub async fn list_objects(session: &Session, arguments: ListArguments) -> Result<()> {
    let mut request =
        ListObjects { continuation_token: arguments.continuation_token, ..arguments.listing.into() };
    let mut remaining_count = arguments.max_keys.unwrap_or(u64::MAX);
    let mut json_printer = session.is_json.then(JsonPrinter::default);
    loop {
        request.max_keys = Some(remaining_count.min(MAX_PAGE_ENTRIES.into()) as u32);
        let mut page = session.client.list_objects(request.clone()).await?;
        remaining_count -= (page.objects.len() + page.common_prefixes.len()) as u64;
        request.continuation_token = page.next_continuation_token.take();
        match &mut json_printer {
            Some(printer) => printer.print_page(page)?,
            None => print_text(&format_page(&page))?,
        }
        if request.continuation_token.is_none() || remaining_count == 0 {
            break;
        }
    }
    match (json_printer, request.continuation_token) {
        (Some(printer), token) => printer.finish_listing(token)?,
        (None, Some(token)) => print_notice(format_args!("To continue, add --continuation-token {token}")),
        (None, None) => {}
    }
    Ok(())
}

fn format_page(page: &Page) -> String {
    let objects = page.objects.iter().map(|object| {
        let version = format!("v{}", object.version);
        (&object.key, format!("{}  {:>13}  {version:>10}", object.modified_at, object.size))
    });
    format_entries(objects, &page.common_prefixes)
}

/// Merges keys with their columns and common prefixes in key order. Column widths are fixed, so that pages align.
pub fn format_entries<'a>(
    keys: impl Iterator<Item = (&'a String, String)>,
    common_prefixes: &'a [String],
) -> String {
    let prefixes = common_prefixes.iter().map(|prefix| (prefix, "PREFIX".to_owned()));
    let mut entries: Vec<(&String, String)> = keys.chain(prefixes).collect();
    entries.sort_by_key(|(key, _)| *key);
    entries.iter().map(|(key, columns)| format!("{columns:>51}  {}\n", escape_value(key))).collect()
}

/// Prints all pages as one `list_objects` response. Objects are streamed; common prefixes follow them in the
/// document, so they are held until the end.
#[derive(Default)]
struct JsonPrinter {
    has_printed_object: bool,
    common_prefixes: Vec<String>,
}

impl JsonPrinter {
    const DOCUMENT_START: &str = r#"{"objects":["#;

    fn print_page(&mut self, page: Page) -> Result<()> {
        let mut text = String::new();
        for object in &page.objects {
            text += if self.has_printed_object { "," } else { Self::DOCUMENT_START };
            text += &format_json(object);
            self.has_printed_object = true;
        }
        self.common_prefixes.extend(page.common_prefixes);
        print_text(&text)
    }

    fn finish_listing(self, continuation_token: Option<String>) -> Result<()> {
        let start = if self.has_printed_object { "" } else { Self::DOCUMENT_START };
        let mut text = format!(r#"{start}],"common_prefixes":{}"#, format_json(&self.common_prefixes));
        if let Some(token) = continuation_token {
            text += &format!(r#","next_continuation_token":{}"#, format_json(&token));
        }
        print_line(text + "}")
    }
}
