// A RocksDB environment that asks for permission before each chunk of a flush or compaction, and submits the
// chunk to the device at once. The C API has no such hook. Its rate limiter has a fixed rate, and
// `bytes_per_sync` leaves the last 1 MiB of each file to be written in one burst.

#include <algorithm>
#include <memory>

#include "rocksdb/env.h"
#include "rocksdb/file_system.h"

using namespace rocksdb;

// As defined in RocksDB's db/c.cc. `rocksdb_env_destroy` deletes both this and `rep`.
struct rocksdb_env_t {
  Env* rep;
  bool is_default;
};

namespace {

using WaitFunction = void (*)(const void* context, bool is_flush, size_t size_bytes);

struct Pacer {
  std::shared_ptr<const void> context;
  WaitFunction wait_for_budget;
  size_t chunk_bytes;
};

class PacedFile : public FSWritableFileOwnerWrapper {
 public:
  PacedFile(std::unique_ptr<FSWritableFile> file, Pacer pacer)
      : FSWritableFileOwnerWrapper(std::move(file)), pacer_(std::move(pacer)) {}

  IOStatus Append(const Slice& data, const IOOptions& options, IODebugContext* debug) override {
    // Only flushes and compactions have a priority.
    const Env::IOPriority priority = options.rate_limiter_priority;
    if (priority == Env::IO_TOTAL) {
      return target()->Append(data, options, debug);
    }
    IOStatus status;
    for (size_t start = 0; start < data.size() && status.ok(); start += pacer_.chunk_bytes) {
      const Slice chunk(data.data() + start, std::min(pacer_.chunk_bytes, data.size() - start));
      pacer_.wait_for_budget(pacer_.context.get(), priority != Env::IO_LOW, chunk.size());
      const uint64_t offset = target()->GetFileSize(options, debug);
      status = target()->Append(chunk, options, debug);
      if (status.ok()) {
        // With `strict_bytes_per_sync`, this first waits for the previous chunk.
        status = target()->RangeSync(offset, chunk.size(), options, debug);
      }
    }
    return status;
  }

  IOStatus Append(const Slice& data, const IOOptions& options, const DataVerificationInfo&,
                  IODebugContext* debug) override {
    return Append(data, options, debug);
  }

 private:
  Pacer pacer_;
};

class PacedFileSystem : public FileSystemWrapper {
 public:
  explicit PacedFileSystem(Pacer pacer) : FileSystemWrapper(FileSystem::Default()), pacer_(std::move(pacer)) {}

  const char* Name() const override { return "PacedFileSystem"; }

  IOStatus NewWritableFile(const std::string& path, const FileOptions& options,
                           std::unique_ptr<FSWritableFile>* file, IODebugContext* debug) override {
    IOStatus status = target()->NewWritableFile(path, options, file, debug);
    if (status.ok() && path.ends_with(".sst")) {
      *file = std::make_unique<PacedFile>(std::move(*file), pacer_);
    }
    return status;
  }

 private:
  Pacer pacer_;
};

}  // namespace

extern "C" rocksdb_env_t* zonemeta_create_paced_environment(const void* context,
                                                            void (*release_context)(const void*),
                                                            WaitFunction wait_for_budget, size_t chunk_bytes) {
  Pacer pacer{std::shared_ptr<const void>(context, release_context), wait_for_budget, chunk_bytes};
  return new rocksdb_env_t{NewCompositeEnv(std::make_shared<PacedFileSystem>(pacer)).release(), false};
}
