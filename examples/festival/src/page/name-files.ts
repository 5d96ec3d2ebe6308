/**
 * The name of the customer who is being served, for a page that has to finish their sale after a reload. It has a file of its
 * own, since the files of `localStorage` and IndexedDB keep values long after they are replaced, and no erasure reaches those.
 */

export class NameFiles {
  private constructor(private readonly folder: FileSystemDirectoryHandle) {}

  /** It goes by the post, so that a new enrolment clears up after an earlier one. */
  static async open(post: string): Promise<NameFiles> {
    const root = await navigator.storage.getDirectory();
    return new NameFiles(await root.getDirectoryHandle(`festival-names-${post}`, { create: true }));
  }

  async write(file: string, name: string): Promise<void> {
    const stream = await (await this.folder.getFileHandle(file, { create: true })).createWritable();
    await stream.write(name);
    await stream.close();
  }

  async read(file: string): Promise<string> {
    return (await (await this.folder.getFileHandle(file)).getFile()).text();
  }

  remove(file: string): Promise<void> {
    return this.folder.removeEntry(file);
  }

  async removeAllBut(isNeeded: (file: string) => boolean): Promise<void> {
    for await (const file of this.folder.keys()) {
      if (!isNeeded(file)) await this.remove(file).catch(console.warn);
    }
  }
}
