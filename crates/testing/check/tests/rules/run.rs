//! A small run that keeps every promise, as text to be edited.

use gridsum_check::{Options, Rule, Verdict};
use std::collections::BTreeMap;

pub struct Run {
    pub files: BTreeMap<&'static str, String>,
    pub options: Options,
    strikes: Vec<String>,
}

impl Run {
    /// District A lists meters 1..=60 and 63, with 10 Wh each. B lists three, too few for any total.
    pub fn good() -> Self {
        let files = [
            ("scenario.toml", "interval_s = 60\ncutoff_s = 20\nintervals = 1\n"),
            ("meters.csv", "meter,district,class\n"),
            ("readings.csv", "meter,interval,wh,send_ms,behaviour\n"),
            ("outcomes.csv", "meter,interval,wh,report_id,sent_ms,outcome,outcome_ms,ackers\n"),
            ("included.csv", "interval,district,meter,report_id\n"),
            ("totals.jsonl", ""),
        ];
        let files = files.map(|(name, text)| (name, text.to_owned())).into();
        let mut run = Self { files, options: Options::default(), strikes: vec![] };
        for (district, meter) in (1..=60).map(|m| ("A", m)).chain((101..=103).map(|m| ("B", m))) {
            run.add("meters.csv", &format!("{meter},{district},household"));
            run.add("readings.csv", &format!("{meter},0,10,5000,ok"));
            run.add("outcomes.csv", &format!("{meter},0,10,id{meter},5000,saved,5100,12345"));
            run.add("included.csv", &format!("0,{district},{meter},id{meter}"));
        }
        for (meter, reading, outcome) in [
            (61, "10,20400,ok", "10,id61,20400,late,21000,"),
            (62, "99999,5000,out-of-range", "99999,id62,5000,invalid,5100,"),
            (63, "10,5000,partial:135", "10,id63,5000,none,,"),
            (64, "10,5000,conflict:135:11", "10,id64,5000,late,21000,\n64,0,11,id64b,5000,conflict,21000,"),
        ] {
            run.add("meters.csv", &format!("{meter},A,household"));
            run.add("readings.csv", &format!("{meter},0,{reading}"));
            run.add("outcomes.csv", &format!("{meter},0,{outcome}"));
        }
        run.add("included.csv", "0,A,63,id63");
        run.add("readings.csv", "2,0,10,5000,forged").add("outcomes.csv", "2,0,10,fake,5000,none,,");
        for from in [1, 2] {
            for total in [
                r#""A","status":"published","wh":610,"meters":61"#,
                r#""B","status":"refused","wh":null,"meters":3"#,
                r#"null,"status":"published","wh":610,"meters":61"#,
            ] {
                let rest = format!(r#""signers":[1,2,3,4,5],"from":{from},"seen_ms":21000"#);
                run.add("totals.jsonl", &format!(r#"{{"interval":0,"district":{total},{rest}}}"#));
            }
        }
        run
    }

    pub fn add(&mut self, file: &'static str, line: &str) -> &mut Self {
        *self.files.entry(file).or_default() += &format!("{line}\n");
        self
    }

    pub fn edit(&mut self, file: &'static str, old: &str, new: &str) -> &mut Self {
        assert!(self.files[file].contains(old), "{file} lacks {old}");
        self.files.insert(file, self.files[file].replace(old, new));
        self
    }

    pub fn drop_lines(&mut self, file: &'static str, with: &str) -> &mut Self {
        let kept = self.files[file].split_inclusive('\n').filter(|line| !line.contains(with)).collect();
        self.files.insert(file, kept);
        self
    }

    /// Schedules a fault at time zero, and has the summary confirm it.
    pub fn fault(&mut self, kind: &str, nodes: &str, rest: &str) -> &mut Self {
        self.strikes.push(format!(r#"{{"kind":"{kind}","nodes":{nodes},"struck_s":0.01,"lies_sent":9}}"#));
        self.add("scenario.toml", &format!("[[fault]]\nat_s = 0\nkind = '{kind}'\nnodes = {nodes}\n{rest}"))
    }

    /// Puts district A on a link, which carries 50,000 bytes.
    pub fn link(&mut self, kbit_s: u32, dropped: u32) -> &mut Self {
        self.add("scenario/links.csv", &format!("district,kbit_s,queue_ms\nA,{kbit_s},2000"));
        self.add("links.csv", "district,kbit_s,bytes_up,bytes_down,dropped,busy_s");
        self.add("links.csv", &format!("A,{kbit_s},30000,20000,{dropped},{}", 400.0 / f64::from(kbit_s)));
        self.edit("outcomes.csv", "saved,5100", "saved,19000")
    }

    /// Writes a true summary, unless there is one already.
    pub fn summarise(&mut self) -> &mut Self {
        let outcomes = &self.files["outcomes.csv"];
        let summary = format!(
            r#"{{"readings":{},"saved":{},"aggregators":[1,2,3,4,5,6,7],"faults":[{}]}}"#,
            outcomes.lines().count() - 1,
            outcomes.matches("saved").count(),
            self.strikes.join(",")
        );
        self.files.entry("summary.json").or_insert(summary);
        self
    }

    pub fn check(&mut self) -> anyhow::Result<Verdict> {
        let dir = tempfile::tempdir()?;
        let scenario = dir.path().join("scenario");
        std::fs::create_dir(&scenario)?;
        for (name, text) in &self.summarise().files {
            let is_input = ["scenario.toml", "meters.csv", "readings.csv"].contains(name);
            std::fs::write(if is_input { &scenario } else { dir.path() }.join(name), text)?;
        }
        gridsum_check::check(&scenario, dir.path(), self.options)
    }

    pub fn broken(&mut self) -> Vec<Rule> {
        self.check().expect("the files are readable").broken().map(|finding| finding.rule).collect()
    }
}
