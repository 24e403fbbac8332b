//! Prometheus's text format.

use std::fmt::{Display, Write};

use super::{BUCKET_BOUNDS_MICROS, Distribution};

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// The answer to one scrape, written a metric at a time.
#[derive(Default)]
pub struct Exposition {
    text: String,
    /// The name of the metric that is being written.
    name: &'static str,
}

type Labels<'a> = &'a [(&'a str, &'a str)];

impl Exposition {
    pub fn counter(&mut self, name: &'static str, help: &str) -> &mut Self {
        self.begin(name, "counter", help)
    }

    pub fn gauge(&mut self, name: &'static str, help: &str) -> &mut Self {
        self.begin(name, "gauge", help)
    }

    pub fn histogram(&mut self, name: &'static str, help: &str) -> &mut Self {
        self.begin(name, "histogram", help)
    }

    pub fn value(&mut self, value: impl Display) {
        self.line("", &[], value);
    }

    pub fn labelled(&mut self, labels: Labels, value: impl Display) -> &mut Self {
        self.line("", labels, value);
        self
    }

    /// Writes a histogram's buckets, sum and count, in seconds.
    pub fn distribution(&mut self, labels: Labels, distribution: &Distribution) {
        let seconds = |micros: u64| micros as f64 / 1e6;
        let bounds = BUCKET_BOUNDS_MICROS.iter().map(|&bound| seconds(bound).to_string());
        let mut so_far = 0;
        for (bound, count) in bounds.chain(["+Inf".into()]).zip(distribution.buckets) {
            so_far += count;
            self.line("_bucket", &[labels, &[("le", &bound)]].concat(), so_far);
        }
        self.line("_sum", labels, seconds(distribution.sum_micros));
        self.line("_count", labels, so_far);
    }

    pub fn finish(self) -> String {
        self.text
    }

    fn begin(&mut self, name: &'static str, kind: &str, help: &str) -> &mut Self {
        self.name = name;
        _ = writeln!(self.text, "# HELP {name} {help}\n# TYPE {name} {kind}");
        self
    }

    fn line(&mut self, suffix: &str, labels: Labels, value: impl Display) {
        _ = write!(self.text, "{}{suffix}", self.name);
        for (nth, (label, text)) in labels.iter().enumerate() {
            // Labels must be escaped, because clients choose some of them, such as a group's name.
            let text = text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
            _ = write!(self.text, "{}{label}=\"{text}\"", if nth == 0 { '{' } else { ',' });
        }
        _ = writeln!(self.text, "{} {value}", if labels.is_empty() { "" } else { "}" });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_cannot_forge_a_line() {
        let mut out = Exposition::default();
        out.gauge("lag", "Help.").labelled(&[("group", "\\\"} 1\nup 0"), ("stream", "s")], 7);
        let line = r#"lag{group="\\\"} 1\nup 0",stream="s"} 7"#;
        assert_eq!(out.finish(), format!("# HELP lag Help.\n# TYPE lag gauge\n{line}\n"));
    }
}
