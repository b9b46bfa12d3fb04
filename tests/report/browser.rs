//! The layout and the keyboard controls of `report.html`, in Chromium.

use std::fs;

use flushline_campaign::Report;
use serde_json::json;
use tempfile::TempDir;

use crate::chromium::Chromium;
use crate::common::{build_command, run_command};
use crate::{assert_name_is_text, read_file, write_markup_reports};

const PHONE_WIDTH: u32 = 360;
const LAPTOP_WIDTH: u32 = 1366;
/// One failover, and then two outages of the only shard.
const OUTAGE_CAMPAIGN: &str = r#"namespace.files = 100
    cluster.shards = 1
    load = { clients = 40, ops_per_s = 2000 }
    faults = [
      { kind = "power-loss", target = "leader", count = 1 },
      { kind = "power-loss", target = "shard", duration_s = 2, count = 2 },
    ]"#;

fn open_report(directory: &TempDir, width: u32) -> Option<Chromium> {
    let mut browser = Chromium::start()?;
    browser.open_page(&directory.path().join("report.html"), width);
    Some(browser)
}

fn simulate_outages() -> (TempDir, Report) {
    let (directory, campaign) = (TempDir::new().unwrap(), tempfile::NamedTempFile::new().unwrap());
    fs::write(&campaign, OUTAGE_CAMPAIGN).unwrap();
    run_command(build_command("sim --output").args([directory.path(), campaign.path()]), 0);
    let report = serde_json::from_str(&read_file(&directory, "report.json")).unwrap();
    (directory, report)
}

/// Presses Tab until the focus is on an element that matches `selector`.
#[track_caller]
fn move_focus(browser: &mut Chromium, selector: &str, max_press_count: usize) {
    let script = format!("document.activeElement.matches({})", json!(selector));
    let is_reached = (0..max_press_count).any(|_| {
        browser.press_tab();
        browser.evaluate_script(&script) == true
    });
    assert!(is_reached, "{max_press_count} presses of Tab did not reach {selector}");
}

#[test]
fn chromium_parses_every_section_and_keeps_names_as_text() {
    let directory = write_markup_reports();
    let Some(mut browser) = open_report(&directory, PHONE_WIDTH) else { return };
    let document = browser.evaluate_script("document.documentElement.outerHTML");
    let document = document.as_str().unwrap();
    assert_name_is_text(document);
    for id in ["promises", "wrong-result", "timeline", "stalls", "coverage", "crashes", "faults"] {
        assert!(document.contains(&format!("id=\"{id}\"")), "no section {id}");
    }

    let phone_script = "const root = document.documentElement;
        const isScrolled = (element) => getComputedStyle(element).overflowX == 'auto';
        const controls = [...document.querySelectorAll('main *')].filter((element) =>
            element.checkVisibility() && (isScrolled(element) || element.matches('a, summary, .command')));
        const unfocusable = controls.filter((element) => element.tabIndex < 0 || (element.focus(), document.activeElement != element));
        `overflow ${root.scrollWidth - root.clientWidth}, unfocusable ${unfocusable.length}, first ${document.querySelector('section').id}`";
    assert_eq!(
        browser.evaluate_script(phone_script),
        "overflow 0, unfocusable 0, first wrong-result"
    );

    browser.open_page(&directory.path().join("report.html"), LAPTOP_WIDTH);
    let laptop_script = "const table = document.querySelector('#crashes .scroll');
        table.style.contentVisibility = 'visible';
        table.querySelectorAll('details').forEach((element) => element.open = true);
        table.scrollWidth - table.clientWidth";
    assert_eq!(browser.evaluate_script(laptop_script), 0);
}

#[cfg(feature = "mutants")]
#[test]
fn diagram_draws_and_names_the_actor_of_every_event() {
    let (directory, report) = crate::run_simulation("--seeds 0..20 --mutant early-sync-reply", 1);
    let evidence = &report.violations[0].evidence;
    // For each event: the heading above its dot, unless the dot or the arrow is cut off, and its text.
    let script = "const diagram = document.querySelector('.sequence');
        const headings = [...diagram.querySelectorAll('.actors span')];
        const contains = (outer, inner) => {
            const [bounds, box] = [outer, inner].map((element) => element.getBoundingClientRect());
            return bounds.left <= box.left && box.right <= bounds.right;
        };
        [...diagram.querySelectorAll('tbody tr')].map((row) => {
            const svg = row.querySelector('svg'), dot = svg.querySelector('circle');
            const isWhole = [...svg.children].every((shape) => contains(svg, shape));
            const heading = headings.find((heading) => isWhole && contains(heading, dot));
            return [heading?.textContent, row.querySelector('.event').textContent];
        })";
    let expected = evidence.iter().map(|step| {
        let peer = step.peer.map_or(String::new(), |peer| format!(" → {peer}"));
        [step.actor.to_string(), format!("{}{peer}: {}", step.actor, step.text)]
    });
    let expected = json!(Vec::from_iter(expected));
    assert!(evidence.iter().any(|step| step.actor != evidence[0].actor), "{evidence:?}");
    for width in [PHONE_WIDTH, LAPTOP_WIDTH] {
        let Some(mut browser) = open_report(&directory, width) else { return };
        assert_eq!(browser.evaluate_script(script), expected, "width {width}");
    }
}

#[test]
fn keyboard_copies_a_command() {
    let (directory, report) = simulate_outages();
    let Some(mut browser) = open_report(&directory, LAPTOP_WIDTH) else { return };
    move_focus(&mut browser, ".command", 12);
    browser.press_with_control('a');
    browser.press_with_control('c');
    browser.evaluate_script("document.body.appendChild(document.createElement('input')).focus()");
    browser.press_with_control('v');
    assert_eq!(browser.evaluate_script("document.querySelector('input').value"), report.command);
}

#[test]
fn keyboard_reaches_the_faults_from_the_top_from_a_stall_and_from_a_crash() {
    let (directory, report) = simulate_outages();
    let Some(mut browser) = open_report(&directory, LAPTOP_WIDTH) else { return };
    let mut follow_links = |selectors: &[&str]| {
        browser.open_page(&directory.path().join("report.html"), LAPTOP_WIDTH);
        for selector in selectors {
            move_focus(&mut browser, selector, 12);
            let fragment = browser.evaluate_script("document.activeElement.hash");
            browser.press_enter();
            browser.wait_until_true(&format!(
                "const target = document.querySelector(':target'), top = target?.getBoundingClientRect().top;
                 location.hash == {fragment} && top >= document.querySelector('nav').offsetHeight && top < innerHeight"
            ));
        }
        browser.evaluate_script("document.querySelector(':target').id")
    };
    assert_eq!(follow_links(&["nav [href='#faults']"]), "faults");
    assert_eq!(follow_links(&["nav [href='#stalls']", "#stalls a"]), "fault-1");
    assert_eq!(follow_links(&["nav [href='#crashes']", "#crash-2 a"]), "fault-2");

    let links = "[...document.querySelectorAll('#crashes a')].map((link) => link.hash)";
    let faults = report.faults.iter();
    let expected =
        faults.flat_map(|fault| vec![format!("#fault-{}", fault.id); fault.targets.len()]);
    assert_eq!(browser.evaluate_script(links), json!(Vec::from_iter(expected)));
    let broken_links = "[...document.links].map((link) => link.hash).filter((hash) => !document.querySelector(hash))";
    assert_eq!(browser.evaluate_script(broken_links), json!([]));
}

#[test]
fn outage_has_its_judged_stall_and_no_latency() {
    let (directory, report) = simulate_outages();
    let Some(mut browser) = open_report(&directory, LAPTOP_WIDTH) else { return };
    let stall = "document.querySelectorAll('#stalls table')[1].querySelector('td').textContent";
    assert!(report.quorum_loss_stall_ms.max < 2000.0, "{:?}", report.quorum_loss_stall_ms);
    assert_eq!(browser.evaluate_script(stall), format!("{:.1}", report.quorum_loss_stall_ms.max));

    // For each outage, the number of lines that cross it.
    let script = "const chart = document.querySelector('[aria-label^=Latency]');
        const listBoxes = (selector) => [...chart.querySelectorAll(selector)].map((shape) => shape.getBBox());
        listBoxes('.outage').map((outage) => listBoxes('polyline').filter((line) =>
            line.x < outage.x + outage.width && outage.x < line.x + line.width).length)";
    assert_eq!(browser.evaluate_script(script), json!([0, 0]));
}

#[test]
fn only_a_table_with_hidden_columns_has_a_hint() {
    let (directory, _) = simulate_outages();
    let Some(mut browser) = open_report(&directory, PHONE_WIDTH) else { return };
    for (width, has_hint) in [(PHONE_WIDTH, true), (LAPTOP_WIDTH, false)] {
        browser.open_page(&directory.path().join("report.html"), width);
        browser.wait_until_true(&format!(
            "const table = document.querySelector('#crashes .scroll'), hint = getComputedStyle(table, '::before');
             table.scrollIntoView();
             table.querySelector('table').checkVisibility({{contentVisibilityAuto: true}})
                 && (table.scrollWidth > table.clientWidth) == {has_hint} && (hint.display == 'block') == {has_hint}"
        ));
    }
}
