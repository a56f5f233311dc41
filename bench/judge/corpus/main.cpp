// Makes the corpus on which the learned judge is trained and scored, and weighs it by a frozen model.
#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/file.h"
#include "corpus/harvest.h"
#include "evaluate/parallel.h"

namespace harborline::corpus {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr std::size_t kMostBytes = std::size_t{1} << 31;

struct Arguments {
  fs::path folder;
  std::string split;
  std::uint64_t first = 0;
  std::uint64_t recordings = 0;
  bool only_squares = false;
  int cores = 1;
  fs::path model;
  fs::path kitti;

  void for_each(const auto& work) const {
    evaluate::in_parallel(recordings, cores, [&](std::uint64_t index) { work(first + index); });
  }
  Draw draw_of(std::uint64_t number) const {
    return draw(static_cast<Split>(std::ranges::find(kSplitNames, split) - kSplitNames.begin()), number,
                kitti);
  }
  fs::path path_of(std::uint64_t number, std::string_view ending) const {
    return folder / split / fmt::format("{}.{}", number, ending);
  }
};

// A file is there only once it is whole, so a run that is stopped can go on later.
void write(const fs::path& path, std::string_view bytes) {
  fs::create_directories(path.parent_path());
  const fs::path part = fs::path(path) += ".part";
  OutputFile file(part);
  file.write(bytes);
  file.flush();
  fs::rename(part, path);
}

template <class T>
std::string_view bytes_of(const std::vector<T>& items) {
  return {reinterpret_cast<const char*>(items.data()), items.size() * sizeof(T)};
}

json columns() {
  json heads = json::array();
  for (std::size_t head = 0; head < ratio::kHeadNames.size(); ++head) {
    json features = json::array();
    for (const auto& [name, slope] : ratio::traits_of(ratio::lie_of(head)))
      features.push_back({{"name", name}, {"slope", slope}});
    heads.push_back({{"name", ratio::kHeadNames[head]}, {"features", features}});
  }
  return {{"labels", kLabelNames}, {"width", sizeof(Row) / sizeof(float)}, {"heads", heads}};
}

void make_features(const Arguments& arguments) {
  const fs::path path = arguments.folder / "columns.json";
  if (fs::exists(path) && InputFile(path).read_all(kMostBytes) != columns().dump())
    throw Error("{} has a corpus with other features: choose a new folder", arguments.folder.string());
  write(path, columns().dump());
  arguments.for_each([&](std::uint64_t number) {
    const Draw drawn = arguments.draw_of(number);
    if (fs::exists(arguments.path_of(number, "truth.json")) || (arguments.only_squares && !drawn.in_a_square))
      return;
    const Harvest gathered = harvest(drawn);
    write(arguments.path_of(number, "rows"), bytes_of(gathered.rows));
    json truth = gathered.story.to_json();
    truth.update({{"seed", drawn.order.seed},
                  {"tags", drawn.tags},
                  {"description", gathered.description},
                  {"verdicts", gathered.verdicts}});
    write(arguments.path_of(number, "truth.json"), truth.dump());
  });
}

void weigh(const Arguments& arguments) {
  const ratio::Model model(InputFile(arguments.model).read_all(kMostBytes));
  arguments.for_each([&](std::uint64_t number) {
    const std::string bytes = InputFile(arguments.path_of(number, "rows")).read_all(kMostBytes);
    std::vector<float> excess(bytes.size() / sizeof(Row));
    for (std::size_t index = 0; index < excess.size(); ++index) {
      Row row;
      std::memcpy(static_cast<void*>(&row), &bytes[index * sizeof row], sizeof row);
      excess[index] = model.excess_nats(static_cast<std::size_t>(row.head), row.features);
    }
    write(arguments.path_of(number, "nats"), bytes_of(excess));
  });
}

int run(int argc, char** argv) {
  CLI::App app("Makes the learned judge's corpus. What a folder already has is kept.", "judge-corpus");
  app.require_subcommand(1);
  Arguments arguments;
  const auto add = [&](const char* name, const char* about, void (*work)(const Arguments&)) {
    CLI::App* command = app.add_subcommand(name, about);
    command->add_option("--corpus", arguments.folder, "Its folder")->required();
    command->add_option("--split", arguments.split, "Which part")
        ->required()
        ->check(CLI::IsMember(std::vector<std::string>(kSplitNames.begin(), kSplitNames.end())));
    command->add_option("--first", arguments.first, "The number of its first recording");
    command->add_option("--recordings", arguments.recordings, "How many, from the first")->required();
    command->add_option("--cores", arguments.cores, "How many to use")->check(CLI::Range(1, 1024));
    command->add_option("--kitti", arguments.kitti, "A checkout of AB3DMOT, for the split of real errors");
    return command->callback([&arguments, work] { work(arguments); });
  };
  add("features", "Write each recording's runs, its truth and the judge's verdicts", make_features)
      ->add_flag("--only-squares", arguments.only_squares, "Leave out the streets");
  add("weigh", "Write by how much each run's ratio is above its bar", weigh)
      ->add_option("--model", arguments.model, "The frozen model")
      ->required();
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace harborline::corpus

int main(int argc, char** argv) {
  try {
    return harborline::corpus::run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "judge-corpus: %s\n", error.what());
    return 1;
  }
}
