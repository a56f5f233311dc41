#include "convert/convert.h"

#include "base/file.h"
#include "cli/arrivals_option.h"
#include "cli/command.h"

namespace harborline::cli {
namespace {

Action declare(CLI::App& app) {
  struct Options {
    std::string senders, messages, reports, out;
    records::Arrivals arrivals = records::Arrivals::kUsed;
  };
  auto options = std::make_shared<Options>();
  app.add_option("--senders", options->senders, "An enrolment CSV, with each sender's format and ids")
      ->required();
  CLI::Option_group* input = app.add_option_group("Input");
  input->add_option("--messages", options->messages, "Captured messages, to turn into a recording");
  input->add_option("--reports", options->reports, "A recording, to turn into messages");
  input->require_option(1);
  app.add_option("--out", options->out, "Where to write the result")->required();
  add_arrivals_option(app, options->arrivals);
  return [options] {
    require_apart({options->senders, options->messages, options->reports}, {options->out});
    const std::vector<convert::Sender> senders = convert::read_senders(options->senders);
    const bool wrote =
        options->reports.empty()
            ? convert::write_recording(senders, options->messages, options->out)
            : convert::write_capture(senders, options->reports, options->arrivals, options->out);
    return wrote ? 0 : 1;
  };
}

const Command kConvert{"convert", "Turn captured CPMs and SDSMs into a recording, or the reverse", declare};

}  // namespace
}  // namespace harborline::cli
