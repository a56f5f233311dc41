#include "evaluate/cache.h"

#include <unistd.h>

#include <fstream>

#include "base/error.h"
#include "city/city_file.h"
#include "evaluate/step_codec.h"

namespace harborline::evaluate {
namespace {

using Path = std::filesystem::path;

// A file is blocks, each after its size: the city, the steps, and then an empty one.
class Stored final : public Recording {
 public:
  explicit Stored(Path path) : path_(std::move(path)), file_(path_, std::ios::binary), city_(read_map()) {}

  const City& city() const override { return city_; }
  bool advance(TruthFrame& truth, std::vector<RecordedReport>& reports) override {
    read_block();
    if (block_.empty()) return false;
    require(codec_.decode(block_, truth, reports));
    return true;
  }

 private:
  void require(bool holds) const {
    if (!holds) throw Error("{} is damaged: delete it", path_.string());
  }
  void read_block() {
    std::uint32_t size = 0;
    file_.read(reinterpret_cast<char*>(&size), sizeof size);
    block_.resize(size);
    require(file_.read(reinterpret_cast<char*>(block_.data()), size).good());
  }
  City read_map() {
    read_block();
    return parse_city(std::string(block_.begin(), block_.end()), path_.string());
  }

  Path path_;
  std::ifstream file_;
  Bytes block_;
  City city_;
  StepCodec codec_;
};

class Storing final : public Recording {
 public:
  // With no path, it only rounds.
  Storing(const Order& order, Path path)
      : made_(make_recording(order)),
        true_objects_(order.true_objects),
        path_(std::move(path)),
        draft_(fmt::format("{}.{}", path_.string(), gettid())),
        city_(parse_city(to_geojson(made_->city()), "the generated city")) {
    if (path_.empty()) return;
    file_.open(draft_, std::ios::binary);
    const std::string map = to_geojson(made_->city());
    write_block(Bytes(map.begin(), map.end()));
  }
  ~Storing() override {
    std::error_code ignored;
    if (file_.is_open()) std::filesystem::remove(draft_, ignored);
  }

  const City& city() const override { return city_; }
  std::string describe() const override { return made_->describe(); }
  std::string explain(VehicleId vehicle, Vec2 place) const override { return made_->explain(vehicle, place); }
  bool advance(TruthFrame& truth, std::vector<RecordedReport>& reports) override {
    if (!made_->advance(truth, reports)) {
      keep();
      return false;
    }
    if (!true_objects_) truth.objects.reset();
    const Bytes block = writer_.encode(truth, reports);
    write_block(block);
    invariant(reader_.decode(block, truth, reports), "a step can be read as it was written");
    return true;
  }

 private:
  void write_block(const Bytes& block) {
    if (!file_.is_open()) return;
    const auto size = static_cast<std::uint32_t>(block.size());
    file_.write(reinterpret_cast<const char*>(&size), sizeof size);
    file_.write(reinterpret_cast<const char*>(block.data()), size);
  }
  void keep() {
    if (!file_.is_open()) return;
    write_block({});
    if (!file_.flush()) throw Error("could not write {}", draft_.string());
    file_.close();
    std::filesystem::rename(draft_, path_);
  }

  std::unique_ptr<Recording> made_;
  bool true_objects_;
  Path path_;
  Path draft_;
  std::ofstream file_;
  City city_;
  StepCodec writer_;
  StepCodec reader_;
};

double gigabytes_in(const Path& folder) {
  double bytes = 0;
  for (const auto& file : std::filesystem::directory_iterator(folder)) {
    std::error_code renamed;
    if (const auto size = file.file_size(renamed); !renamed) bytes += static_cast<double>(size);
  }
  return bytes / 1e9;
}

}  // namespace

std::unique_ptr<Recording> Cache::open(const Order& order) const {
  if (folder.empty()) return std::make_unique<Storing>(order, Path{});
  const Path path = folder / (order.key() + ".traffic");
  if (std::filesystem::exists(path)) return std::make_unique<Stored>(path);
  std::filesystem::create_directories(folder);
  return std::make_unique<Storing>(order, gigabytes_in(folder) < most_gb ? path : Path{});
}

}  // namespace harborline::evaluate
